//! The flags that choose where S3 credentials come from.

use anyhow::{Context, ensure};
use clap::{Args, ValueEnum};
use sandplane_client::parse_base_url;
use sandplane_runtime_tokio::{CredentialSource, S3Credentials, is_plaintext_off_loopback};

const INSTANCE_METADATA_URL: &str = "http://169.254.169.254";

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum SourceName {
    /// --s3-access-key-id and --s3-secret-key-file
    Static,
    /// The role of this EC2 instance
    InstanceRole,
    /// --s3-role-arn and --s3-web-identity-token-file
    WebIdentity,
}

#[derive(Args)]
pub(crate) struct CredentialArguments {
    /// Where the S3 credentials come from
    #[arg(long, env = "SANDPLANE_S3_CREDENTIALS", value_name = "SOURCE", default_value = "static")]
    s3_credentials: SourceName,
    /// Base URL of the instance metadata service or of STS [default: Amazon's]
    #[arg(long, env = "SANDPLANE_S3_CREDENTIALS_ENDPOINT", value_name = "URL", value_parser = parse_base_url)]
    s3_credentials_endpoint: Option<String>,
    /// The role of web-identity [default: $AWS_ROLE_ARN]
    #[arg(long, env = "SANDPLANE_S3_ROLE_ARN", value_name = "ARN")]
    s3_role_arn: Option<String>,
    /// File with the token of web-identity [default: $AWS_WEB_IDENTITY_TOKEN_FILE]
    #[arg(long, env = "SANDPLANE_S3_WEB_IDENTITY_TOKEN_FILE", value_name = "FILE")]
    s3_web_identity_token_file: Option<String>,
}

impl CredentialArguments {
    pub(crate) fn create_source(
        &self,
        region: &str,
        read_static_key: impl FnOnce() -> anyhow::Result<S3Credentials>,
    ) -> anyhow::Result<CredentialSource> {
        let endpoint = self.s3_credentials_endpoint.clone();
        let require_value = |value: &Option<String>, flag: &str, variable: &str| {
            let value = value.clone().or_else(|| std::env::var(variable).ok());
            value.with_context(|| {
                format!("--s3-credentials web-identity needs {flag} or {variable}")
            })
        };
        Ok(match self.s3_credentials {
            SourceName::Static => read_static_key()?.into(),
            SourceName::InstanceRole => CredentialSource::InstanceRole {
                endpoint: endpoint.unwrap_or_else(|| INSTANCE_METADATA_URL.into()),
            },
            SourceName::WebIdentity => {
                let endpoint =
                    endpoint.unwrap_or_else(|| format!("https://sts.{region}.amazonaws.com"));
                ensure!(
                    !is_plaintext_off_loopback(&endpoint.parse()?),
                    "--s3-credentials-endpoint is the plaintext URL {endpoint}; use https://"
                );
                CredentialSource::WebIdentity {
                    endpoint,
                    role_arn: require_value(&self.s3_role_arn, "--s3-role-arn", "AWS_ROLE_ARN")?,
                    token_path: require_value(
                        &self.s3_web_identity_token_file,
                        "--s3-web-identity-token-file",
                        "AWS_WEB_IDENTITY_TOKEN_FILE",
                    )?,
                }
            }
        })
    }
}
