//! A tag that a release has used keeps its meaning (R28).
//!
//! `released_tags.txt` lists those tags. A new field or variant needs no line there until its release,
//! which runs this test with `SANDPLANE_RECORD_TAGS=1`. After a rename, edit the line by hand.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::{Attribute, Fields, Item};
use walkdir::WalkDir;

const RESERVED: &str = "reserved";

/// The definition of each tag, by its struct, enum or variant and its number.
#[derive(Default)]
struct Schema(BTreeMap<(String, u32), String>);

fn format_tokens(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().split_whitespace().collect()
}

/// Returns the arguments of the attributes called `name`.
fn list_arguments(attributes: &[Attribute], name: &str) -> Vec<String> {
    let lists = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
    let lists = lists.filter(|list| list.path.is_ident(name));
    let texts: Vec<_> = lists.map(|list| format_tokens(&list.tokens)).collect();
    texts.iter().flat_map(|text| text.split_terminator(',')).map(str::to_owned).collect()
}

impl Schema {
    fn add_source(&mut self, scope: &str, source: &str) {
        let is_numbered = |attributes| {
            list_arguments(attributes, "derive").iter().any(|name| name.ends_with("Numbered"))
        };
        let file = syn::parse_file(source).unwrap();
        for item in &file.items {
            match item {
                Item::Struct(item) if is_numbered(&item.attrs) => {
                    self.add_fields(&format!("{scope}::{}", item.ident), &item.attrs, &item.fields);
                }
                Item::Enum(item) if is_numbered(&item.attrs) => {
                    let owner = format!("{scope}::{}", item.ident);
                    self.add_fields(&owner, &item.attrs, &Fields::Unit);
                    for variant in &item.variants {
                        let tag = list_arguments(&variant.attrs, "tag")[0].parse().unwrap();
                        let shape = match &variant.fields {
                            Fields::Unit => "unit",
                            Fields::Unnamed(fields) if fields.unnamed.len() == 1 => "value",
                            _ => "fields",
                        };
                        self.0.insert((owner.clone(), tag), format!("{} {shape}", variant.ident));
                        self.add_fields(&format!("{owner}#{tag}"), &variant.attrs, &variant.fields);
                    }
                }
                _ => {}
            }
        }
    }

    fn add_fields(&mut self, owner: &str, attributes: &[Attribute], fields: &Fields) {
        for tag in list_arguments(attributes, "reserved_tags") {
            self.0.insert((owner.to_owned(), tag.parse().unwrap()), RESERVED.to_owned());
        }
        for (position, field) in (1_u32..).zip(fields) {
            let (name, arguments) = match &field.ident {
                Some(name) => (name.to_string(), list_arguments(&field.attrs, "tag")),
                None => ("_".to_owned(), vec![position.to_string(), "required".to_owned()]),
            };
            let Ok(tag) = arguments[0].parse() else { continue };
            let presence = arguments.get(1).map_or("optional", String::as_str);
            let definition = format!("{name} {} {presence}", format_tokens(&field.ty));
            self.0.insert((owner.to_owned(), tag), definition);
        }
    }

    fn read_workspace() -> Self {
        let (mut schema, root) = (Self::default(), concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
        for entry in WalkDir::new(root) {
            let path = entry.unwrap().into_path();
            let Some((package, file)) = path.to_str().unwrap()[root.len()..].split_once("/src/")
            else {
                continue;
            };
            if !file.ends_with(".rs") {
                continue;
            }
            // The subjects of the state use the same type names.
            let scope = if path.ends_with("fields.rs") {
                path.parent().unwrap()
            } else {
                Path::new(package)
            };
            let source = fs::read_to_string(&path).unwrap();
            if source.contains("Numbered") {
                schema.add_source(scope.file_name().unwrap().to_str().unwrap(), &source);
            }
        }
        schema
    }

    fn parse_lines(text: &str) -> Self {
        let parse_line = |line: &str| {
            let (owner, rest) = line.split_once(' ').unwrap();
            let (tag, definition) = rest.split_once(' ').unwrap();
            ((owner.to_owned(), tag.parse().unwrap()), definition.to_owned())
        };
        Self(text.lines().map(parse_line).collect())
    }

    fn format_lines(&self) -> String {
        self.0
            .iter()
            .map(|((owner, tag), definition)| format!("{owner} {tag} {definition}\n"))
            .collect()
    }

    fn has_owner(&self, owner: &str) -> bool {
        self.0.keys().any(|(other, _)| other == owner)
    }

    /// Returns the changes after which `self` and `released` would misread or refuse each other.
    fn list_conflicts(&self, released: &Self) -> Vec<String> {
        let mut conflicts = Vec::new();
        for (key @ (owner, tag), expected) in &released.0 {
            match self.0.get(key) {
                Some(actual) if actual != expected && actual != RESERVED => {
                    conflicts.push(format!("{owner} {tag} was `{expected}`, and is `{actual}`"));
                }
                None if self.has_owner(owner) => {
                    conflicts.push(format!("{owner} {tag} was removed, but is not reserved"));
                }
                _ => {}
            }
        }
        for (key @ (owner, tag), actual) in &self.0 {
            if actual.ends_with(" required")
                && released.has_owner(owner)
                && !released.0.contains_key(key)
            {
                conflicts.push(format!("{owner} {tag} is new, so it cannot be required"));
            }
        }
        conflicts
    }
}

#[test]
fn released_tags_keep_their_meaning() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/numbered/released_tags.txt");
    let schema = Schema::read_workspace();
    if std::env::var_os("SANDPLANE_RECORD_TAGS").is_some() {
        fs::write(path, schema.format_lines()).unwrap();
    }
    let released = Schema::parse_lines(&fs::read_to_string(path).unwrap());
    assert!(schema.has_owner("lifecycle::Command") && released.has_owner("lifecycle::Command"));
    assert_eq!(schema.list_conflicts(&released), [""; 0]);
}

#[test]
fn only_compatible_changes_pass() {
    let parse_item = |item: &str| {
        let mut schema = Schema::default();
        schema.add_source("test", &format!("#[derive(Numbered)] {item}"));
        Schema::parse_lines(&schema.format_lines())
    };
    let released = parse_item("enum E { #[tag(1)] V { #[tag(1)] a: u8 } }");
    for (item, is_compatible) in [
        ("enum E { #[tag(1)] V { #[tag(1)] a: u8, #[tag(2)] b: u8 }, #[tag(2)] W(u8, u8) }", true),
        ("enum E { #[tag(1)] #[reserved_tags(1)] V { #[tag(2)] b: u8 } }", true),
        ("#[reserved_tags(1)] enum E { #[tag(2)] W }", true),
        ("enum E { #[tag(2)] W }", false),
        ("enum E { #[tag(1)] V }", false),
        ("enum E { #[tag(1)] V { #[tag(1)] b: u8 } }", false),
        ("enum E { #[tag(1)] V { #[tag(1)] a: u64 } }", false),
        ("enum E { #[tag(1)] V { #[tag(1)] a: u8, #[tag(2, required)] b: u8 } }", false),
    ] {
        assert_eq!(parse_item(item).list_conflicts(&released).is_empty(), is_compatible, "{item}");
    }
}
