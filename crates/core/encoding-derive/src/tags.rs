//! Parsing the `tag` and `reserved_tags` attributes.

use std::collections::BTreeSet;

use proc_macro2::Span;
use syn::parse::ParseStream;
use syn::punctuated::Punctuated;
use syn::{Attribute, Error, Ident, LitInt, Result, Token};

/// When a field is encoded, and whether a decoder may skip it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Presence {
    Optional,
    Required,
    Hint,
}

/// The used and reserved tags of one struct, enum or variant.
pub(crate) struct TagSet(BTreeSet<u16>);

impl TagSet {
    /// Creates the set of the tags that `attributes` reserve.
    pub(crate) fn new(attributes: &[Attribute]) -> Result<Self> {
        let mut tags = BTreeSet::new();
        for attribute in attributes {
            if attribute.path().is_ident("reserved_tags") {
                let parser = Punctuated::<LitInt, Token![,]>::parse_terminated;
                for literal in attribute.parse_args_with(parser)? {
                    tags.insert(literal.base10_parse()?);
                }
            }
        }
        Ok(Self(tags))
    }

    /// Parses and adds the tag of the field or variant at `span`. Returns `None` for `skip`.
    pub(crate) fn parse_tag(
        &mut self,
        attributes: &[Attribute],
        span: Span,
    ) -> Result<Option<(u32, Presence)>> {
        let attribute = attributes.iter().find(|attribute| attribute.path().is_ident("tag"));
        let attribute = attribute.ok_or_else(|| Error::new(span, "expected #[tag(N)]"))?;
        let Some((tag, presence)) = attribute.parse_args_with(parse_arguments)? else {
            return Ok(None);
        };
        if !self.0.insert(tag) {
            return Err(Error::new(span, format!("tag {tag} is already used or reserved")));
        }
        Ok(Some((tag.into(), presence)))
    }
}

fn parse_arguments(input: ParseStream<'_>) -> Result<Option<(u16, Presence)>> {
    if let Some(word) = input.parse::<Option<Ident>>()? {
        let error = Error::new(word.span(), "expected a number or `skip`");
        return if word == "skip" { Ok(None) } else { Err(error) };
    }
    let tag = input.parse::<LitInt>()?.base10_parse()?;
    if input.parse::<Option<Token![,]>>()?.is_none() {
        return Ok(Some((tag, Presence::Optional)));
    }
    match input.parse::<Ident>()? {
        word if word == "required" => Ok(Some((tag, Presence::Required))),
        word if word == "hint" => Ok(Some((tag, Presence::Hint))),
        word => Err(Error::new(word.span(), "expected `required` or `hint`")),
    }
}
