//! Comparison and arithmetic of `numeric`, with PostgreSQL's result scales.

use std::cmp::Ordering;

use num_bigint::BigInt;
use num_traits::{Signed, ToPrimitive};

use super::{INTEGER_DIGIT_COUNT_MAX, Numeric, OVERFLOW, Repr, SCALE_MAX, get_power_of_ten};
use crate::EvaluationError;

type NumericResult = Result<Numeric, EvaluationError>;

#[derive(Clone, Copy)]
pub(crate) enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Floor,
    Ceiling,
}

impl Numeric {
    /// How the value compares with zero. NaN is greater than every number.
    pub(crate) fn get_sign(&self) -> Ordering {
        match &self.0 {
            Repr::Small { mantissa, .. } => mantissa.cmp(&0),
            Repr::Big { mantissa, .. } if mantissa.is_negative() => Ordering::Less,
            Repr::Infinity { is_negative: true } => Ordering::Less,
            _ => Ordering::Greater,
        }
    }

    /// The order of the classes: negative infinity, finite, infinity, NaN.
    pub(crate) fn get_rank(&self) -> u8 {
        match self.0 {
            Repr::Infinity { is_negative: true } => 0,
            Repr::Small { .. } | Repr::Big { .. } => 1,
            Repr::Infinity { is_negative: false } => 2,
            Repr::NaN => 3,
        }
    }

    fn is_infinite(&self) -> bool {
        matches!(self.0, Repr::Infinity { .. })
    }

    /// Both mantissas at the larger scale, if that needs no allocation.
    fn align_small(&self, other: &Self) -> Option<(i128, i128, i32)> {
        let (
            &Repr::Small { mantissa: left, scale: left_scale },
            &Repr::Small { mantissa: right, scale: right_scale },
        ) = (&self.0, &other.0)
        else {
            return None;
        };
        let scale = left_scale.max(right_scale);
        let rescale = |mantissa: i64, from: u16| {
            Some(i128::from(mantissa) * i128::from(10_i64.checked_pow((scale - from).into())?))
        };
        Some((rescale(left, left_scale)?, rescale(right, right_scale)?, scale.into()))
    }

    /// Both mantissas at the larger scale, if both values are finite.
    fn align_big(&self, other: &Self) -> Option<(BigInt, BigInt, i32)> {
        let ((left, left_scale), (right, right_scale)) = (self.to_big()?, other.to_big()?);
        let scale = left_scale.max(right_scale);
        let left = left * get_power_of_ten(scale - left_scale);
        Some((left, right * get_power_of_ten(scale - right_scale), scale))
    }

    /// SQL order: the scale is ignored, and NaN equals NaN.
    pub fn compare(&self, other: &Self) -> Ordering {
        if let Some((left, right, _)) = self.align_small(other) {
            return left.cmp(&right);
        }
        match self.align_big(other) {
            Some((left, right, _)) => left.cmp(&right),
            None => self.get_rank().cmp(&other.get_rank()),
        }
    }

    pub(crate) fn negate(&self) -> NumericResult {
        Self::from(0).subtract(self)
    }

    pub(crate) fn add(&self, other: &Self) -> NumericResult {
        self.add_multiple(other, 1)
    }

    pub(crate) fn subtract(&self, other: &Self) -> NumericResult {
        self.add_multiple(other, -1)
    }

    /// `self + sign * other`.
    fn add_multiple(&self, other: &Self, sign: i8) -> NumericResult {
        if let Some((left, right, scale)) = self.align_small(other)
            && let Ok(sum) = i64::try_from(left + right * i128::from(sign))
        {
            return Self::from_small(sum, scale).ok_or(OVERFLOW);
        }
        if let Some((left, right, scale)) = self.align_big(other) {
            return Self::from_big(left + right * sign, scale).ok_or(OVERFLOW);
        }
        Ok(match other.0 {
            Repr::NaN => Self::NAN,
            Repr::Infinity { is_negative } => {
                let addend = Self::new_infinity(is_negative != (sign < 0));
                let is_finite = self.get_rank() == 1;
                if is_finite || *self == addend { addend } else { Self::NAN }
            }
            _ => self.clone(),
        })
    }

    pub(crate) fn multiply(&self, other: &Self) -> NumericResult {
        if let (Some((left, left_scale)), Some((right, right_scale))) =
            (self.to_big(), other.to_big())
        {
            let scale = (left_scale + right_scale).min(SCALE_MAX);
            let divisor = get_power_of_ten(left_scale + right_scale - scale);
            let product = divide_rounded(left * right, &divisor, Rounding::HalfAwayFromZero);
            return Self::from_big(product, scale).ok_or(OVERFLOW);
        }
        if [self, other].iter().any(|factor| **factor == Self::NAN || factor.get_sign().is_eq()) {
            return Ok(Self::NAN);
        }
        Ok(Self::new_infinity(self.get_sign() != other.get_sign()))
    }

    /// The result of `/` and `%` if an operand is NaN or the divisor is zero.
    fn check_division(&self, divisor: &Self) -> Option<NumericResult> {
        if *self == Self::NAN || *divisor == Self::NAN {
            return Some(Ok(Self::NAN));
        }
        divisor.get_sign().is_eq().then_some(Err(EvaluationError::DivisionByZero))
    }

    pub(crate) fn divide(&self, divisor: &Self) -> NumericResult {
        const SIGNIFICANT_DIGIT_COUNT_MIN: i32 = 16;
        const QUOTIENT_SCALE_MAX: i32 = 1000;
        if let Some(result) = self.check_division(divisor) {
            return result;
        }
        let ((left, left_scale), (right, right_scale)) = match (self.to_big(), divisor.to_big()) {
            (Some(left), Some(right)) => (left, right),
            (Some(_), None) => return Ok(0.into()),
            (None, Some(_)) => {
                return Ok(Self::new_infinity(self.get_sign() != divisor.get_sign()));
            }
            (None, None) => return Ok(Self::NAN),
        };
        let (left_weight, left_digit) = get_leading_digit(&left, left_scale);
        let (right_weight, right_digit) = get_leading_digit(&right, right_scale);
        let weight = left_weight - right_weight - i32::from(left_digit <= right_digit);
        let scale = (SIGNIFICANT_DIGIT_COUNT_MIN - 4 * weight)
            .max(left_scale.max(right_scale))
            .min(QUOTIENT_SCALE_MAX);
        let quotient = divide_rounded(
            left * get_power_of_ten(scale + right_scale),
            &(right * get_power_of_ten(left_scale)),
            Rounding::HalfAwayFromZero,
        );
        Self::from_big(quotient, scale).ok_or(OVERFLOW)
    }

    pub(crate) fn compute_remainder(&self, divisor: &Self) -> NumericResult {
        self.check_division(divisor).unwrap_or_else(|| match self.align_big(divisor) {
            Some((left, right, scale)) => Self::from_big(left % right, scale).ok_or(OVERFLOW),
            None if self.is_infinite() => Ok(Self::NAN),
            None => Ok(self.clone()),
        })
    }

    /// Rounds to `scale` digits after the point; a negative `scale` rounds before the point.
    pub(crate) fn round(&self, scale: i32, rounding: Rounding) -> NumericResult {
        if matches!(self.0, Repr::Small { scale: own_scale, .. } if scale == i32::from(own_scale)) {
            return Ok(self.clone());
        }
        let Some((mantissa, own_scale)) = self.to_big() else { return Ok(self.clone()) };
        let scale = scale.clamp(-INTEGER_DIGIT_COUNT_MAX - 1, SCALE_MAX);
        let factor = get_power_of_ten(scale - own_scale);
        let mantissa = if scale >= own_scale {
            mantissa * factor
        } else {
            divide_rounded(mantissa, &factor, rounding)
        };
        Self::from_big(mantissa, scale).ok_or(OVERFLOW)
    }
}

/// The weight and value of the first digit in base 10,000, from which PostgreSQL derives the scale
/// of a quotient.
fn get_leading_digit(mantissa: &BigInt, scale: i32) -> (i32, u32) {
    if *mantissa == BigInt::ZERO {
        return (0, 0);
    }
    let exponent = mantissa.magnitude().to_string().len() as i32 - 1 - scale;
    let weight = exponent.div_euclid(4);
    let shift = scale + 4 * weight;
    let factor = get_power_of_ten(shift);
    let digit = if shift >= 0 { mantissa / factor } else { mantissa * factor };
    (weight, digit.magnitude().to_u32().unwrap_or_default())
}

fn divide_rounded(dividend: BigInt, divisor: &BigInt, rounding: Rounding) -> BigInt {
    let quotient = &dividend / divisor;
    let remainder = dividend - &quotient * divisor;
    let direction = remainder.signum() * divisor.signum();
    let is_away_from_zero = match rounding {
        Rounding::HalfAwayFromZero => remainder.magnitude() * 2_u8 >= *divisor.magnitude(),
        Rounding::TowardZero => false,
        Rounding::Floor => direction.is_negative(),
        Rounding::Ceiling => direction.is_positive(),
    };
    if is_away_from_zero { quotient + direction } else { quotient }
}
