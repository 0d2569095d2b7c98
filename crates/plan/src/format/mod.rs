//! Conversions between values and their external forms.

mod binary;
pub(crate) mod datetime;
mod interval;
mod json;
pub(crate) mod raw_json;
mod text;
