mod test_database;
