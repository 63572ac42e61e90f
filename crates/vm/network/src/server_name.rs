//! The server's name in the first bytes of a TLS or HTTP connection.

use rustls::server::Acceptor;

use crate::filter::ServerName;

/// A longer ClientHello or request head counts as one without a name.
pub(crate) const MAX_PREFIX_BYTES: usize = 32 << 10;
const TLS_HANDSHAKE_RECORD: u8 = 22;
const MAX_HEADER_COUNT: usize = 128;

/// Returns [`ServerName::Unread`] if the bytes that follow `prefix` decide.
pub(crate) fn parse_server_name(prefix: &[u8]) -> ServerName {
    let name = match prefix.first() {
        Some(&TLS_HANDSHAKE_RECORD) => parse_client_hello(prefix),
        _ => parse_request_head(prefix),
    };
    name.filter(|name| *name != ServerName::Unread || prefix.len() < MAX_PREFIX_BYTES)
        .unwrap_or(ServerName::Absent)
}

fn parse_client_hello(mut prefix: &[u8]) -> Option<ServerName> {
    let mut acceptor = Acceptor::default();
    while acceptor.read_tls(&mut prefix).ok()? > 0 {
        if let Some(accepted) = acceptor.accept().ok()? {
            return accepted.client_hello().server_name()?.parse().ok().map(ServerName::Claimed);
        }
    }
    Some(ServerName::Unread)
}

fn parse_request_head(prefix: &[u8]) -> Option<ServerName> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut request = httparse::Request::new(&mut headers);
    if request.parse(prefix).ok()?.is_partial() {
        return Some(ServerName::Unread);
    }
    let header = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case("host"))?;
    let name = str::from_utf8(header.value).ok()?.split(':').next()?;
    name.parse().ok().map(ServerName::Claimed)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rustls::{ClientConfig, ClientConnection, RootCertStore};
    use sandplane_fuzzing::fuzz_decoder;

    use super::*;

    fn create_samples() -> [Vec<u8>; 2] {
        #[allow(deprecated, reason = "the workspace has no other provider")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let builder =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let config =
            builder.unwrap().with_root_certificates(RootCertStore::empty()).with_no_client_auth();
        let client = ClientConnection::new(Arc::new(config), "git.example".try_into().unwrap());
        let mut client_hello = Vec::new();
        client.unwrap().write_tls(&mut client_hello).unwrap();
        [client_hello, b"GET / HTTP/1.1\r\naccept: */*\r\nHOST: Git.example:8080\r\n\r\n".into()]
    }

    #[test]
    fn name_is_read_once_its_message_is_complete() {
        for sample in create_samples() {
            for length in 0..sample.len() {
                assert_eq!(parse_server_name(&sample[..length]), ServerName::Unread, "{length}");
            }
            assert_eq!(
                parse_server_name(&sample),
                ServerName::Claimed("git.example".parse().unwrap())
            );
        }
    }

    #[test]
    fn other_protocols_and_oversized_heads_have_no_name() {
        let oversized = format!("GET /{}", "a".repeat(MAX_PREFIX_BYTES));
        for prefix in
            ["SSH-2.0-OpenSSH_9.2\r\n", "GET / HTTP/1.1\r\nhost: 192.0.2.1\r\n\r\n", &oversized]
        {
            assert_eq!(parse_server_name(prefix.as_bytes()), ServerName::Absent);
        }
    }

    #[test]
    fn mutated_prefixes_are_parsed_in_bounded_memory() {
        for sample in create_samples() {
            fuzz_decoder(&sample, 5000, |bytes| {
                matches!(parse_server_name(bytes), ServerName::Claimed(_))
            });
        }
    }
}
