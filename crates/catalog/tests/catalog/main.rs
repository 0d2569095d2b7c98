mod support;
mod wicklow;
