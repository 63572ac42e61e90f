//! Decoding the reply of a later release. Some types refuse unknown fields because requests have them too.

use serde::de::value::{MapDeserializer, SeqDeserializer};
use serde::de::{DeserializeOwned, IntoDeserializer, Visitor};
use serde::{Deserializer, forward_to_deserialize_any};
use serde_json::{Error, Value};

/// Replaces an unknown variant of an enum that has it.
const FALLBACK_VARIANT: &str = "other";

/// Decodes `body`, and skips the fields that the structs in `T` lack.
pub(crate) fn decode_known_fields<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(body).or_else(|error| {
        serde_json::from_slice(body)
            .and_then(|value| T::deserialize(KnownFields(value)))
            .or(Err(error))
    })
}

struct KnownFields(Value);

impl IntoDeserializer<'_, Error> for KnownFields {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

impl<'de> Deserializer<'de> for KnownFields {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.0 {
            Value::Array(items) => {
                SeqDeserializer::new(items.into_iter().map(Self)).deserialize_any(visitor)
            }
            value => value.deserialize_any(visitor),
        }
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let Value::Object(entries) = self.0 else { return self.deserialize_any(visitor) };
        let entries = entries.into_iter().filter(|(key, _)| fields.contains(&key.as_str()));
        visitor.visit_map(MapDeserializer::new(entries.map(|(key, value)| (key, Self(value)))))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.0.is_null() { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let is_unknown = self.0.as_str().is_some_and(|variant| !variants.contains(&variant));
        if is_unknown && variants.contains(&FALLBACK_VARIANT) {
            return Value::from(FALLBACK_VARIANT).deserialize_enum(name, variants, visitor);
        }
        self.0.deserialize_enum(name, variants, visitor)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf unit unit_struct seq tuple
        tuple_struct map identifier ignored_any
    }
}

#[cfg(test)]
mod tests {
    use sandplane_lifecycle::{EventCause, HostHealth};
    use sandplane_protocol::api::{Session, TemplateList};
    use serde_json::json;

    use super::*;

    fn decode_value<T: DeserializeOwned>(value: &Value) -> Result<T, Error> {
        decode_known_fields(value.to_string().as_bytes())
    }

    #[test]
    fn later_fields_are_skipped_and_invalid_ones_are_not() {
        let mut list = json!({"generation": 3, "templates": [{
            "name": "base", "memory_bytes": 4096, "disk_bytes": 4096, "upload_id": u64::MAX, "manifest_length": 1,
            "manifest_hash": "00", "tags": ["v1"],
        }]});
        let expected: TemplateList = decode_value(&list).unwrap();
        list["templates"][0]["later"] = json!([1]);
        assert_eq!(decode_value::<TemplateList>(&list).unwrap(), expected);
        list["templates"][0]["upload_id"] = json!("text");
        assert!(decode_value::<TemplateList>(&list).is_err());

        let mut session = json!({
            "id": "s", "state": "idle", "epoch": 1, "rollback_required": false, "rollback_count": 0, "reboot_count": 0,
            "memory_bytes": 4096, "disk_bytes": 4096, "idle_timeout_generation": 0, "metadata": {"a": "b"},
            "expiry": {"retention_seconds": 5}, "network": {"deny_out": ["10.0.0.0/8"]}, "priority": "batch",
        });
        let expected: Session = decode_value(&session).unwrap();
        (session["expiry"]["later"], session["network"]["later"]) = (json!(1), json!(2));
        assert_eq!(decode_value::<Session>(&session).unwrap(), expected);
    }

    #[test]
    fn later_cause_of_an_event_is_other() {
        let causes = decode_value::<Vec<EventCause>>(&json!(["resume", "later"]));
        assert_eq!(causes.unwrap(), [EventCause::Resume, EventCause::Other]);
    }

    #[test]
    #[should_panic(expected = "unknown variant")]
    fn later_health_of_a_host_is_decoded() {
        decode_value::<HostHealth>(&json!("later")).unwrap();
    }
}
