//! Makes values of any type that serde can read, until every variant of every enum in it has occurred.
//!
//! The [`Maker`] poses as a deserializer, and answers each request of the type's `Deserialize` with a fixed value. Every
//! option is `Some` and every list has one entry, so no part of a type stays hidden.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, Expected, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// Types that refuse the fixed values, each with the encoding of a value that it takes. The layout has one run of two words
/// of 8 bits, no size report and no ring rows, and the statement adds a public limit of 4.
const GIVEN: [(&str, &[u8]); 2] = [
    ("wardround_proofs::layout::Recipe", &[1, 1, 2, 8, 8, 1, 0, 0]),
    (
        "(wardround_proofs::layout::Layout, wardround_proofs::statement::Limits)",
        &[1, 1, 2, 8, 8, 1, 0, 0, 1, 1, 4],
    ),
];

#[derive(Default)]
pub struct Maker {
    /// The full names of the types that it has made.
    pub(crate) types: BTreeSet<&'static str>,
    /// For each enum, and each of its variants that has been made, the enums that lie directly inside that variant.
    enums: BTreeMap<&'static str, Vec<Option<BTreeSet<&'static str>>>>,
    /// The variants that are being made, from the outermost inwards.
    path: Vec<(&'static str, usize)>,
    /// How many variants have been made for the first time.
    variants_made: usize,
    /// Options of these types are left empty.
    pub(crate) left_out: Vec<&'static str>,
}

impl Maker {
    /// One value. Its enums take variants that have not occurred yet, as far as there are any.
    pub fn make<T: DeserializeOwned>(&mut self) -> T {
        self.note::<T>();
        T::deserialize(&mut *self).unwrap_or_else(|error| {
            panic!("testing/samples/src/maker.rs cannot make a {}: {error}", type_name::<T>())
        })
    }

    /// Counts a type as sampled.
    pub fn note<T>(&mut self) {
        self.types.insert(type_name::<T>());
    }

    /// Calls `make` for as long as that brings new variants, and at least once.
    pub fn repeat<T>(&mut self, make: impl Fn(&mut Self) -> T) -> Vec<T> {
        let mut values = vec![make(self)];
        loop {
            let (before, value) = (self.variants_made, make(self));
            if self.variants_made == before {
                return values;
            }
            values.push(value);
        }
    }

    /// The first variant that has not been made, or that holds an enum with such a variant.
    fn unfinished_variant(&self, name: &str) -> Option<usize> {
        self.enums[name].iter().position(|variant| match variant {
            None => true,
            Some(inner) => inner.iter().any(|name| self.unfinished_variant(name).is_some()),
        })
    }

    fn seed<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.note::<S::Value>();
        seed.deserialize(self)
    }
}

macro_rules! fixed_values {
    ($($request:ident => $answer:ident($($value:expr)?),)*) => {$(
        fn $request<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$answer($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Maker {
    type Error = Error;

    // Each width has its own value, so a change of width shows. The values also pass the types' own checks: 512 is a
    // round trip in range and the size of a Merkle tree with one peak, and "ab" is both a name and hexadecimal.
    fixed_values! {
        deserialize_bool => visit_bool(true),
        deserialize_u8 => visit_u8(8),
        deserialize_u16 => visit_u16(16),
        deserialize_u32 => visit_u32(32),
        deserialize_u64 => visit_u64(512),
        deserialize_u128 => visit_u128(128),
        deserialize_i8 => visit_i8(-8),
        deserialize_i16 => visit_i16(-16),
        deserialize_i32 => visit_i32(-32),
        deserialize_i64 => visit_i64(-64),
        deserialize_i128 => visit_i128(-128),
        deserialize_f32 => visit_f32(0.5),
        deserialize_f64 => visit_f64(0.25),
        deserialize_char => visit_char('a'),
        deserialize_str => visit_str("ab"),
        deserialize_string => visit_str("ab"),
        deserialize_unit => visit_unit(),
    }

    serde::forward_to_deserialize_any! { identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!(
            "{} is tagged or flattened, so list it with `variants!`",
            type_name::<V::Value>()
        )))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    /// A byte array tells its length only in the words "a byte array of length N".
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let expected = (&visitor as &dyn Expected).to_string();
        let length = expected.rsplit(' ').next().and_then(|word| word.parse().ok());
        visitor.visit_bytes(&vec![8; length.unwrap_or(1)])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.left_out.contains(&type_name::<V::Value>()) {
            visitor.visit_none()
        } else {
            visitor.visit_some(self)
        }
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, left: usize, visitor: V) -> Result<V::Value, Error> {
        self.note::<V::Value>();
        if let Some((_, bytes)) = GIVEN.iter().find(|(name, _)| *name == type_name::<V::Value>()) {
            let mut given = postcard::Deserializer::from_bytes(bytes);
            return (&mut given).deserialize_tuple(left, visitor).map_err(Error::custom);
        }
        visitor.visit_seq(Entries { maker: self, left })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Entries { maker: self, left: 1 })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = type_name::<V::Value>();
        if self.path.iter().any(|&(outer, _)| outer == name) {
            return Err(Error::custom(format!("{name} contains itself")));
        }
        self.enums.entry(name).or_insert_with(|| vec![None; variants.len()]);
        if let Some(&(outer, variant)) = self.path.last() {
            self.enums.entry(outer).or_default()[variant].get_or_insert_default().insert(name);
        }
        let index = self.unfinished_variant(name).unwrap_or(0);
        let variant = &mut self.enums.entry(name).or_default()[index];
        self.variants_made += usize::from(variant.is_none());
        variant.get_or_insert_default();
        self.path.push((name, index));
        let value = visitor.visit_enum(&mut *self);
        self.path.pop();
        value
    }
}

impl<'de> EnumAccess<'de> for &mut Maker {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let &(_, index) = self.path.last().expect("an enum is being made");
        Ok((seed.deserialize(U32Deserializer::new(index as u32))?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Maker {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.seed(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}

/// The entries of a list or a map, or the fields of a struct.
struct Entries<'a> {
    maker: &'a mut Maker,
    left: usize,
}

impl<'de> SeqAccess<'de> for Entries<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.maker.seed(seed).map(Some)
    }
}

impl<'de> MapAccess<'de> for Entries<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.maker.seed(seed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_variant_occurs_however_deep_it_lies() {
        type Nested = Vec<Result<Result<u8, Option<Result<bool, ()>>>, u16>>;
        let values = Maker::default().repeat(Maker::make::<Nested>).concat();
        assert_eq!(values, [Ok(Ok(8)), Ok(Err(Some(Ok(true)))), Ok(Err(Some(Err(())))), Err(16)]);
    }
}
