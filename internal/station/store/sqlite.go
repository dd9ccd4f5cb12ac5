package store

// sqliteMagic starts an SQLite database.
const sqliteMagic = "SQLite format 3\x00"
