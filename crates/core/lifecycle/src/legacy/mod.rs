//! What only the data of format versions 2 to 4 needs (R24).
//!
//! Those formats are positional. The frozen types here have their layout, and convert to the live
//! types. A live type's later fields get their defaults, so adding one changes nothing here.

/// Defines a struct that is decoded positionally, and its conversion to a live type.
macro_rules! define_frozen_struct {
    ($(#[$doc:meta])* $name:ident { $($field:ident: $type:ty,)* } => $live:ty $conversion:block) => {
        $(#[$doc])*
        #[derive(serde::Deserialize)]
        pub(super) struct $name {
            $($field: $type,)*
        }

        impl From<$name> for $live {
            #[allow(clippy::needless_update, reason = "the live type can gain fields")]
            fn from($name { $($field,)* }: $name) -> Self $conversion
        }
    };
}

/// Like `define_frozen_struct`, for an enum. A variant's tag is its position.
macro_rules! define_frozen_enum {
    (
        $(#[$doc:meta])*
        $name:ident => $live:ty {
            $($variant:ident $(($($field:ident: $type:ty),* $(,)?))? => $conversion:expr,)*
        }
    ) => {
        $(#[$doc])*
        #[derive(serde::Deserialize)]
        pub(super) enum $name {
            $($variant $(($($type,)*))?,)*
        }

        impl From<$name> for $live {
            fn from(frozen: $name) -> Self {
                match frozen {
                    $($name::$variant $(($($field,)*))? => Self::from($conversion),)*
                }
            }
        }
    };
}

mod command;
mod log;
pub(crate) mod placement;
mod recovery;
mod session;
mod state;
mod store;

pub use self::command::LegacyCommand;
pub(crate) use self::log::decode_command;
pub(crate) use self::state::read_state;

fn convert_all<Frozen: Into<Live>, Live>(values: Vec<Frozen>) -> Vec<Live> {
    values.into_iter().map(Into::into).collect()
}
