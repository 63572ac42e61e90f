//! The derive macro that `sandplane-encoding` documents and exports.

mod fields;
mod tags;

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Data, DataEnum, DeriveInput, Error, Fields, Ident, Result};

use crate::fields::NumberedFields;
use crate::tags::{Presence, TagSet};

/// Implements `Serialize` and `Deserialize` with numbered fields or variants.
#[proc_macro_derive(Numbered, attributes(tag, reserved_tags))]
pub fn derive_numbered(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    let input = syn::parse_macro_input!(input as DeriveInput);
    expand_type(&input).unwrap_or_else(Error::into_compile_error).into()
}

fn expand_type(input: &DeriveInput) -> Result<TokenStream> {
    let tags = TagSet::new(&input.attrs)?;
    match &input.data {
        Data::Struct(data) => expand_struct(&input.ident, &data.fields, tags),
        Data::Enum(data) => expand_enum(&input.ident, data, tags),
        Data::Union(_) => Err(Error::new_spanned(&input.ident, "expected a struct or an enum")),
    }
}

fn expand_struct(name: &Ident, fields: &Fields, tags: TagSet) -> Result<TokenStream> {
    let fields = NumberedFields::parse(fields, tags)?;
    let (pattern, serialization) = (fields.expand_pattern(), fields.expand_serialization());
    let visitor = fields.expand_visitor(name, &quote!(#name));
    let mut output = expand_serde_traits(
        name,
        &quote!(let Self #pattern = self; #serialization),
        &quote!(#visitor deserializer.deserialize_map(FieldVisitor)),
    );
    output.extend(fields.expand_constructor(name));
    Ok(output)
}

fn expand_enum(name: &Ident, data: &DataEnum, mut tags: TagSet) -> Result<TokenStream> {
    let type_name = name.to_string();
    let (mut serializing_arms, mut deserializing_arms) = (Vec::new(), Vec::new());
    for variant in &data.variants {
        let (ident, variant_name) = (&variant.ident, variant.ident.to_string());
        let Some((tag, Presence::Optional)) = tags.parse_tag(&variant.attrs, ident.span())? else {
            return Err(Error::new_spanned(ident, "the tag of a variant takes no option"));
        };
        let header = quote!(#type_name, #tag, #variant_name);
        let (serializing_arm, deserialization) = match &variant.fields {
            Fields::Unit => (
                quote!(Self::#ident => serializer.serialize_unit_variant(#header)),
                quote!(variant.unit_variant().map(|()| #name::#ident)),
            ),
            Fields::Unnamed(fields) if fields.unnamed.len() == 1 => (
                quote!(Self::#ident(value) => serializer.serialize_newtype_variant(#header, value)),
                quote!(variant.newtype_variant().map(#name::#ident)),
            ),
            fields => {
                let fields = NumberedFields::parse(fields, TagSet::new(&variant.attrs)?)?;
                let (pattern, references) = (fields.expand_pattern(), fields.expand_references());
                let visitor = fields.expand_visitor(name, &quote!(#name::#ident));
                (
                    quote! {
                        Self::#ident #pattern =>
                            serializer.serialize_newtype_variant(#header, &#references)
                    },
                    quote!({ #visitor variant.newtype_variant_seed(FieldVisitor) }),
                )
            }
        };
        serializing_arms.push(serializing_arm);
        deserializing_arms.push(quote!(#tag => #deserialization));
    }
    let deserialization = quote! {
        struct VariantVisitor;

        impl<'de> serde::de::Visitor<'de> for VariantVisitor {
            type Value = #name;

            fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(#type_name)
            }

            fn visit_enum<A: serde::de::EnumAccess<'de>>(self, data: A) -> Result<#name, A::Error> {
                use serde::de::VariantAccess;
                let (tag, variant) = data.variant::<u32>()?;
                match tag {
                    #(#deserializing_arms,)*
                    _ => Err(generated::create_unknown_tag_error(#type_name, "variant", tag)),
                }
            }
        }

        deserializer.deserialize_enum(#type_name, &[], VariantVisitor)
    };
    Ok(expand_serde_traits(name, &quote!(match self { #(#serializing_arms,)* }), &deserialization))
}

fn expand_serde_traits(
    name: &Ident,
    serialization: &TokenStream,
    deserialization: &TokenStream,
) -> TokenStream {
    quote! {
        const _: () = {
            use ::sandplane_encoding::generated::{self, serde};
            use ::std::result::Result;

            #[automatically_derived]
            impl serde::Serialize for #name {
                fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    #serialization
                }
            }

            #[automatically_derived]
            impl<'de> serde::Deserialize<'de> for #name {
                fn deserialize<D: serde::Deserializer<'de>>(
                    deserializer: D,
                ) -> Result<Self, D::Error> {
                    #deserialization
                }
            }
        };
    }
}
