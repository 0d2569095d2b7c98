//! PostgreSQL's `numeric`: representation, text form and conversions.

mod arithmetic;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use num_bigint::BigInt;
use num_traits::ToPrimitive;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{EvaluationError, Type, ValueError};

pub(crate) use arithmetic::Rounding;

const SCALE_MAX: i32 = 16_383;
const INTEGER_DIGIT_COUNT_MAX: i32 = 131_072;
const OVERFLOW: EvaluationError = EvaluationError::OutOfRange("numeric value");

/// An exact decimal with its display scale, or NaN or an infinity. `==` compares representations.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Numeric(pub(crate) Repr);

/// A finite value is `mantissa / 10^scale`, within PostgreSQL's limits. `Big` holds only the
/// mantissas that do not fit `Small`, so each value and scale has one representation.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Repr {
    Small { mantissa: i64, scale: u16 },
    Big { mantissa: Arc<BigInt>, scale: u16 },
    Infinity { is_negative: bool },
    NaN,
}

impl Numeric {
    pub const NAN: Numeric = Numeric(Repr::NaN);

    pub(crate) fn new_infinity(is_negative: bool) -> Self {
        Self(Repr::Infinity { is_negative })
    }

    /// `mantissa / 10^scale`, if PostgreSQL can store it. A negative scale is displayed as 0.
    pub(crate) fn from_big(mantissa: BigInt, scale: i32) -> Option<Self> {
        if scale < 0 {
            return Self::from_big(mantissa * get_power_of_ten(-scale), 0);
        }
        if let Some(mantissa) = mantissa.to_i64() {
            return Self::from_small(mantissa, scale);
        }
        let digit_count_max = INTEGER_DIGIT_COUNT_MAX.saturating_add(scale);
        // A decimal digit takes more than 3 bits, so shorter mantissas need no comparison.
        let is_in_range = scale <= SCALE_MAX
            && (mantissa.bits() <= 3 * digit_count_max as u64
                || mantissa.magnitude() < get_power_of_ten(digit_count_max).magnitude());
        is_in_range.then(|| Self(Repr::Big { mantissa: mantissa.into(), scale: scale as u16 }))
    }

    pub(crate) fn from_small(mantissa: i64, scale: i32) -> Option<Self> {
        (0..=SCALE_MAX)
            .contains(&scale)
            .then_some(Self(Repr::Small { mantissa, scale: scale as u16 }))
    }

    /// The mantissa and scale of a finite value.
    fn to_big(&self) -> Option<(BigInt, i32)> {
        match &self.0 {
            Repr::Small { mantissa, scale } => Some(((*mantissa).into(), (*scale).into())),
            Repr::Big { mantissa, scale } => Some(((**mantissa).clone(), (*scale).into())),
            Repr::Infinity { .. } | Repr::NaN => None,
        }
    }

    /// Parses PostgreSQL's input syntax, without surrounding white space.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let is_negative = text.starts_with('-');
        let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
        if text.eq_ignore_ascii_case("nan") {
            return Some(Self::NAN);
        }
        if unsigned.eq_ignore_ascii_case("infinity") || unsigned.eq_ignore_ascii_case("inf") {
            return Some(Self::new_infinity(is_negative));
        }
        let (decimal, exponent) = match unsigned.split_once(['e', 'E']) {
            Some((decimal, exponent)) => (decimal, exponent.parse::<i32>().ok()?),
            None => (unsigned, 0),
        };
        let (integer, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
        let digits = [integer, fraction].concat();
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        let scale = i32::try_from(fraction.len()).ok()?.checked_sub(exponent)?;
        let digits = digits.trim_start_matches('0');
        if digits.is_empty() {
            return Self::from_small(0, scale.max(0));
        }
        let integer_digit_count = i32::try_from(digits.len()).ok()?.checked_sub(scale)?;
        if scale > SCALE_MAX || integer_digit_count > INTEGER_DIGIT_COUNT_MAX {
            return None;
        }
        let magnitude = BigInt::from_str(digits).ok()?;
        Self::from_big(if is_negative { -magnitude } else { magnitude }, scale)
    }

    /// The value without trailing zeros in its fraction, which SQL-equal values share.
    pub(crate) fn normalize(&self) -> Self {
        match self.0 {
            Repr::Small { mut mantissa, mut scale } => {
                while scale > 0 && mantissa % 10 == 0 {
                    mantissa /= 10;
                    scale -= 1;
                }
                Self(Repr::Small { mantissa, scale })
            }
            Repr::Big { scale: 1.., .. } => {
                Self::parse(self.to_string().trim_end_matches('0')).unwrap_or_else(|| self.clone())
            }
            _ => self.clone(),
        }
    }

    /// The nearest integer, with ties away from zero.
    pub(crate) fn to_integer(&self) -> Option<i64> {
        match self.round(0, Rounding::HalfAwayFromZero).ok()?.0 {
            Repr::Small { mantissa, .. } => Some(mantissa),
            _ => None,
        }
    }

    /// Rounds to `numeric(precision, scale)`.
    pub(crate) fn apply_modifier(
        &self,
        precision: u16,
        scale: i16,
    ) -> Result<Self, EvaluationError> {
        let rounded = self.round(scale.into(), Rounding::HalfAwayFromZero)?;
        let digit_count_max = i32::from(precision) - i32::from(scale.min(0));
        let is_in_range = match &rounded.0 {
            Repr::Small { mantissa, .. } => mantissa
                .unsigned_abs()
                .checked_ilog10()
                .is_none_or(|log| (log as i32) < digit_count_max),
            Repr::Big { mantissa, .. } => {
                mantissa.magnitude() < get_power_of_ten(digit_count_max).magnitude()
            }
            Repr::Infinity { .. } => false,
            Repr::NaN => true,
        };
        if is_in_range { Ok(rounded) } else { Err(OVERFLOW) }
    }
}

pub(crate) fn get_power_of_ten(exponent: i32) -> BigInt {
    BigInt::from(10).pow(exponent.unsigned_abs())
}

impl From<i64> for Numeric {
    fn from(mantissa: i64) -> Self {
        Self(Repr::Small { mantissa, scale: 0 })
    }
}

impl FromStr for Numeric {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        Self::parse(text).ok_or_else(|| ValueError::new(&Type::Numeric(None), text))
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (digits, scale) = match &self.0 {
            Repr::Small { mantissa, scale } => (mantissa.unsigned_abs().to_string(), *scale),
            Repr::Big { mantissa, scale } => (mantissa.magnitude().to_string(), *scale),
            Repr::Infinity { .. } => ("Infinity".to_owned(), 0),
            Repr::NaN => ("NaN".to_owned(), 0),
        };
        let sign = if self.get_sign().is_lt() { "-" } else { "" };
        let scale = usize::from(scale);
        let (integer, fraction) = digits.split_at(digits.len().saturating_sub(scale));
        match scale {
            0 => write!(formatter, "{sign}{integer}"),
            _ => write!(formatter, "{sign}{integer:0>1}.{fraction:0>scale$}"),
        }
    }
}

impl fmt::Debug for Numeric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for Numeric {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Numeric {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}
