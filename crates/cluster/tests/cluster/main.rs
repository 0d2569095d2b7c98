mod manual_failover;
mod support;
mod test_database;
