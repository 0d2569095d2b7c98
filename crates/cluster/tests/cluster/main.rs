mod automatic_failover;
mod manual_failover;
mod support;
mod test_database;
