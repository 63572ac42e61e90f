//! The tokens that are valid for one role, replaceable while a node runs.

use std::str::FromStr;
use std::sync::Arc;

use parking_lot::RwLock;

use crate::{InvalidToken, Token};

/// Tokens that are all accepted. The first, the primary token, is the one that a node sends.
/// Clones share the contents, so [`Self::replace`] takes effect in every holder.
#[derive(Clone, Debug, Default)]
pub struct TokenSet(Arc<RwLock<Vec<Token>>>);

impl TokenSet {
    /// Replaces the contents with those of `other`.
    pub fn replace(&self, other: &Self) {
        let tokens = other.to_vec();
        *self.0.write() = tokens;
    }

    /// Returns the tokens, the primary one first.
    pub fn to_vec(&self) -> Vec<Token> {
        self.0.read().clone()
    }

    /// Returns the token to send, unless the set is empty.
    pub fn get_primary(&self) -> Option<Token> {
        self.find_map(|token| Some(token.clone()))
    }

    /// Returns whether `presented` is one of the tokens. Each comparison takes constant time.
    pub fn contains(&self, presented: &str) -> bool {
        self.0.read().iter().any(|token| token.matches(presented))
    }

    /// Returns whether a token is in both sets.
    pub fn intersects(&self, other: &Self) -> bool {
        self.to_vec().iter().any(|token| other.contains(token.expose_secret()))
    }

    pub(crate) fn find_map<T>(&self, select: impl FnMut(&Token) -> Option<T>) -> Option<T> {
        self.0.read().iter().find_map(select)
    }
}

impl FromIterator<Token> for TokenSet {
    fn from_iter<I: IntoIterator<Item = Token>>(tokens: I) -> Self {
        Self(Arc::new(RwLock::new(tokens.into_iter().collect())))
    }
}

impl From<Token> for TokenSet {
    fn from(token: Token) -> Self {
        Self::from_iter([token])
    }
}

/// Parses one token for each line, and at least one. Blank lines and lines that start with `#` are
/// skipped.
impl FromStr for TokenSet {
    type Err = InvalidToken;

    fn from_str(text: &str) -> Result<Self, InvalidToken> {
        let lines = text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'));
        let tokens: Self = lines.map(str::parse).collect::<Result<_, _>>()?;
        tokens.get_primary().map(|_| tokens).ok_or(InvalidToken)
    }
}
