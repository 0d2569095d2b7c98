mod access;
mod mutations;
mod queries;
mod refusals;
mod rows;
mod source_text;
mod support;
mod wicklow;
