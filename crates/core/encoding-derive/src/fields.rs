//! The code for the fields of one struct or variant.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Fields, Ident, Member, Result, Type};

use crate::tags::{Presence, TagSet};

struct Field {
    member: Member,
    /// The local variable for its value.
    variable: Ident,
    value_type: Type,
    key: u32,
    presence: Presence,
}

impl Field {
    fn get_name(&self) -> String {
        let member = &self.member;
        quote!(#member).to_string()
    }

    /// Returns the condition under which the field is encoded.
    fn expand_condition(&self) -> TokenStream {
        let variable = &self.variable;
        match self.presence {
            Presence::Required => quote!(true),
            Presence::Optional | Presence::Hint => quote!(!generated::is_default(#variable)),
        }
    }

    fn expand_write(&self) -> TokenStream {
        let (Self { variable, key, .. }, condition) = (self, self.expand_condition());
        let value = match self.presence {
            Presence::Hint => quote!(&generated::Hint(#variable)),
            Presence::Optional | Presence::Required => quote!(#variable),
        };
        quote!(if #condition { map.serialize_entry(&#key, #value)?; })
    }

    fn expand_read(&self) -> TokenStream {
        let (Self { variable, key, .. }, name) = (self, self.get_name());
        let value = match self.presence {
            Presence::Hint => quote!(generated::read_hint(&mut map)?),
            Presence::Optional | Presence::Required => quote!(map.next_value()?),
        };
        quote! {
            #key if #variable.is_some() => return Err(serde::de::Error::duplicate_field(#name)),
            #key => #variable = Some(#value),
        }
    }

    fn expand_initializer(&self) -> TokenStream {
        let (Self { member, variable, .. }, name) = (self, self.get_name());
        match self.presence {
            Presence::Required => {
                quote!(#member: #variable.ok_or_else(|| serde::de::Error::missing_field(#name))?)
            }
            Presence::Optional | Presence::Hint => quote!(#member: #variable.unwrap_or_default()),
        }
    }
}

pub(crate) struct NumberedFields {
    encoded: Vec<Field>,
    skipped: Vec<Member>,
}

impl NumberedFields {
    pub(crate) fn parse(fields: &Fields, mut tags: TagSet) -> Result<Self> {
        let (mut encoded, mut skipped) = (Vec::new(), Vec::new());
        for (field, member) in fields.iter().zip(fields.members()) {
            let tag = match &member {
                Member::Named(name) => tags.parse_tag(&field.attrs, name.span())?,
                Member::Unnamed(position) => Some((position.index + 1, Presence::Required)),
            };
            let Some((tag, presence)) = tag else {
                skipped.push(member);
                continue;
            };
            let key = tag * 2 + u32::from(presence == Presence::Hint);
            let variable = format_ident!("field_{tag}");
            encoded.push(Field { member, variable, value_type: field.ty.clone(), key, presence });
        }
        Ok(Self { encoded, skipped })
    }

    fn list_variables(&self) -> Vec<&Ident> {
        self.encoded.iter().map(|field| &field.variable).collect()
    }

    /// Returns the pattern that binds the variables.
    pub(crate) fn expand_pattern(&self) -> TokenStream {
        let members = self.encoded.iter().map(|field| &field.member);
        let variables = self.list_variables();
        quote!({ #(#members: #variables,)* .. })
    }

    /// Returns the statements that write the variables to `serializer`.
    pub(crate) fn expand_serialization(&self) -> TokenStream {
        let conditions = self.encoded.iter().map(Field::expand_condition);
        let writes = self.encoded.iter().map(Field::expand_write);
        quote! {
            use serde::ser::SerializeMap;
            let mut map = serializer.serialize_map(Some(0 #(+ usize::from(#conditions))*))?;
            #(#writes)*
            map.end()
        }
    }

    /// Returns an expression whose value serializes the variables.
    pub(crate) fn expand_references(&self) -> TokenStream {
        let types = self.encoded.iter().map(|field| &field.value_type);
        let (variables, serialization) = (self.list_variables(), self.expand_serialization());
        quote!({
            struct References<'a>(#(&'a #types,)*);

            impl serde::Serialize for References<'_> {
                fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    let Self(#(#variables,)*) = *self;
                    #serialization
                }
            }

            References(#(#variables,)*)
        })
    }

    /// Returns the definition of `FieldVisitor`, which decodes the struct or variant at `path`.
    pub(crate) fn expand_visitor(&self, name: &Ident, path: &TokenStream) -> TokenStream {
        let type_name = path.to_string().replace(' ', "");
        let (variables, skipped) = (self.list_variables(), &self.skipped);
        let types = self.encoded.iter().map(|field| &field.value_type);
        let reads = self.encoded.iter().map(Field::expand_read);
        let initializers = self.encoded.iter().map(Field::expand_initializer);
        quote! {
            struct FieldVisitor;

            impl<'de> serde::de::Visitor<'de> for FieldVisitor {
                type Value = #name;

                fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                    formatter.write_str(#type_name)
                }

                fn visit_map<A: serde::de::MapAccess<'de>>(
                    self,
                    mut map: A,
                ) -> Result<#name, A::Error> {
                    #(let mut #variables: Option<#types> = None;)*
                    while let Some(key) = map.next_key::<u32>()? {
                        match key {
                            #(#reads)*
                            _ => generated::skip_hint(&mut map, #type_name, key)?,
                        }
                    }
                    Ok(#path { #(#initializers,)* #(#skipped: Default::default(),)* })
                }
            }

            impl<'de> serde::de::DeserializeSeed<'de> for FieldVisitor {
                type Value = #name;

                fn deserialize<D: serde::Deserializer<'de>>(
                    self,
                    deserializer: D,
                ) -> Result<#name, D::Error> {
                    deserializer.deserialize_map(self)
                }
            }
        }
    }

    /// Returns `from_required`, which takes the place of `Default` in a struct with required fields.
    pub(crate) fn expand_constructor(&self, name: &Ident) -> Option<TokenStream> {
        let (required, optional): (Vec<_>, Vec<_>) =
            self.encoded.iter().partition(|field| field.presence == Presence::Required);
        let members: Vec<_> = required.iter().map(|field| &field.member).collect();
        let types = required.iter().map(|field| &field.value_type);
        let defaults = optional.iter().map(|field| &field.member).chain(&self.skipped);
        matches!(members.first(), Some(Member::Named(_))).then(|| {
            quote! {
                #[allow(dead_code, clippy::too_many_arguments)]
                impl #name {
                    /// Creates a value whose other fields have their defaults.
                    pub(crate) fn from_required(#(#members: #types),*) -> Self {
                        Self { #(#members,)* #(#defaults: Default::default(),)* }
                    }
                }
            }
        })
    }
}
