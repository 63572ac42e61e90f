//! Tenants of uneven sizes, each with a key of its own.

use std::ops::Range;

use sandplane_client::{Client, ClientConfig};
use sandplane_lifecycle::TenantName;
use sandplane_protocol::Token;
use sandplane_protocol::api::{API_KEY_BYTES, KeySettings, SetTenant, hash_api_key};

use crate::LoadError;

/// This many consecutive sessions have the same tenant, so that one batch can create them.
pub(super) const BLOCK_LENGTH: u64 = 32;

/// Assigns the sessions to the tenants.
pub(super) struct Tenants {
    /// The default tenant has the operator token.
    tokens: Vec<(TenantName, Token)>,
    /// For each tenant, the sum of the weights up to its own. That of rank `n` has the weight `1 / n`.
    weight_sums: Vec<f64>,
}

impl Tenants {
    /// With a `tenant_count` of 0, the default tenant has every session.
    pub(super) fn new(config: &ClientConfig, tenant_count: u32) -> Self {
        // Every process derives the same keys, and only a holder of the operator token can.
        let derive_key = |rank| {
            let name = format!("load-{rank}");
            let hash =
                blake3::hash(format!("{name} {}", config.api_token.expose_secret()).as_bytes());
            let key = hash.to_hex()[..2 * API_KEY_BYTES].parse().expect("the key is a valid token");
            (name.parse().expect("the name is valid"), key)
        };
        let mut tokens: Vec<_> = (1..=tenant_count).map(derive_key).collect();
        if tokens.is_empty() {
            tokens.push((TenantName::default(), config.api_token.clone()));
        }
        let add_weight = |sum: &mut f64, rank| {
            *sum += 1.0 / rank as f64;
            Some(*sum)
        };
        Self { weight_sums: (1..=tokens.len()).scan(0.0, add_weight).collect(), tokens }
    }

    /// Returns the tenant of session `number`, and its token.
    pub(super) fn find_owner(&self, number: u64) -> &(TenantName, Token) {
        const GOLDEN_RATIO_FRACTION: f64 = 0.618_033_988_749_895;
        let fraction = ((number / BLOCK_LENGTH) as f64 * GOLDEN_RATIO_FRACTION).fract();
        let position = fraction * self.weight_sums[self.tokens.len() - 1];
        &self.tokens[self.weight_sums.partition_point(|&sum| sum < position)]
    }

    /// Creates the tenants and their keys, unless they exist.
    pub(super) async fn create_all(&self, operator: &Client) -> Result<(), LoadError> {
        for (name, key) in self.tokens.iter().filter(|(name, _)| !name.is_default()) {
            operator.set_tenant(name, SetTenant::default()).await?;
            let hash =
                hash_api_key(key.expose_secret()).expect("the key has 40 hexadecimal digits");
            operator.add_key(name, &hash, &KeySettings::default()).await?;
        }
        Ok(())
    }
}

/// Splits `numbers` into ranges whose sessions have one tenant.
pub(super) fn list_blocks(numbers: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let blocks = numbers.start / BLOCK_LENGTH..numbers.end.div_ceil(BLOCK_LENGTH);
    blocks
        .map(move |block| {
            (block * BLOCK_LENGTH).max(numbers.start)..((block + 1) * BLOCK_LENGTH).min(numbers.end)
        })
        .filter(|block| !block.is_empty())
}
