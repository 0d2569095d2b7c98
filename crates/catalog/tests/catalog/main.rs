mod access;
mod interpreter;
mod mutations;
mod queries;
mod refusals;
mod source_text;
mod support;
mod wicklow;
