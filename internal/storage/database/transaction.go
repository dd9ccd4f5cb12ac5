package database

import (
	"fmt"
	"iter"
	"reflect"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// Tx is a running transaction. After the first error its statements do nothing and return no rows, and
// [DB.Transact] returns that error. So act on what was read only after Transact has succeeded, or check [Tx.Err].
//
// Each distinct SQL text stays prepared, so pass values as arguments for its ? parameters. An argument is nil, a []byte,
// or of a type whose kind is bool, string, float or an integer. A string is TEXT, which keeps any bytes and sorts by them.
// A uint64 keeps its bits, so one from 2^63 on sorts as negative.
type Tx struct {
	db  *DB
	err error
}

// Row is the current row of a query. It is valid only within one iteration. NULL reads as the zero value.
type Row struct{ statement *sqlite3.Stmt }

// GetInt returns the column with the given index, which counts from 0.
func (r Row) GetInt(column int) int64 { return r.statement.ColumnInt64(column) }

// GetBool is [Row.GetInt] for a truth value.
func (r Row) GetBool(column int) bool { return r.statement.ColumnBool(column) }

// GetString is [Row.GetInt] for TEXT or a BLOB.
func (r Row) GetString(column int) string { return r.statement.ColumnText(column) }

// GetBytes is [Row.GetString] without a copy. The result is valid only as long as the row.
func (r Row) GetBytes(column int) []byte { return r.statement.ColumnRawBlob(column) }

// IsNull reports whether the column is NULL.
func (r Row) IsNull(column int) bool { return r.statement.ColumnType(column) == sqlite3.NULL }

// Err returns the first error of a statement.
func (tx *Tx) Err() error { return tx.err }

func (tx *Tx) fail(err error) {
	if tx.err == nil && err != nil {
		tx.err = tx.db.describeError(err)
	}
}

// Exec runs one statement. For an INSERT, UPDATE or DELETE it returns the number of changed rows.
func (tx *Tx) Exec(sql string, arguments ...any) (changeCount int64) {
	tx.runStatement(sql, arguments, func(Row) bool { return true })
	if tx.err != nil {
		return 0
	}
	return tx.db.conn.Changes()
}

// InsertRows runs an INSERT, of which prefix precedes the keyword VALUES, for count rows. appendRow appends the values of one.
// It returns the number of changed rows. A statement for many rows opens its cursors once, and saves about a fifth of the time.
func (tx *Tx) InsertRows(prefix string, count int, appendRow func(values []any, index int) []any) (changeCount int64) {
	const rowsPerStatement = 32
	var values []any
	var statements [rowsPerStatement + 1]string
	for index := 0; index < count; {
		rowCount := rowsPerStatement
		if count-index < rowsPerStatement {
			rowCount = 1
		}
		values = values[:0]
		for end := index + rowCount; index < end; index++ {
			values = appendRow(values, index)
		}
		if statements[rowCount] == "" {
			row := "(?" + strings.Repeat(",?", len(values)/rowCount-1) + ")"
			statements[rowCount] = prefix + " VALUES " + row + strings.Repeat(","+row, rowCount-1)
		}
		changeCount += tx.Exec(statements[rowCount], values...)
	}
	return changeCount
}

// Query yields the rows of one statement. The loop may run other statements.
func (tx *Tx) Query(sql string, arguments ...any) iter.Seq[Row] {
	return func(yield func(Row) bool) { tx.runStatement(sql, arguments, yield) }
}

// QueryInt returns the first column of the first row, or 0 if there is none.
func (tx *Tx) QueryInt(sql string, arguments ...any) int64 {
	for row := range tx.Query(sql, arguments...) {
		return row.GetInt(0)
	}
	return 0
}

func (tx *Tx) runStatement(sql string, arguments []any, yield func(Row) bool) {
	if tx.err != nil {
		return
	}
	statement, err := tx.db.takeStatement(sql)
	if err != nil {
		tx.fail(err)
		return
	}
	defer func() {
		tx.fail(statement.Reset())
		tx.db.statements[sql] = append(tx.db.statements[sql], statement)
	}()
	if count := statement.BindCount(); count != len(arguments) {
		tx.fail(fmt.Errorf("%d arguments for the %d parameters of %q", len(arguments), count, sql))
		return
	}
	for index, argument := range arguments {
		tx.fail(bindArgument(statement, index+1, argument))
	}
	for tx.err == nil && statement.Step() && yield(Row{statement}) {
	}
	tx.fail(statement.Err())
}

func (db *DB) takeStatement(sql string) (*sqlite3.Stmt, error) {
	if idle := db.statements[sql]; len(idle) > 0 {
		db.statements[sql] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	statement, tail, err := db.conn.PrepareFlags(sql, sqlite3.PREPARE_PERSISTENT)
	if err == nil && (statement == nil || tail != "") {
		_ = statement.Close() // It has not run.
		return nil, fmt.Errorf("SQL %q: expected exactly one statement", sql)
	}
	return statement, err
}

func bindArgument(statement *sqlite3.Stmt, parameter int, argument any) error {
	if data, isBytes := argument.([]byte); isBytes {
		if data == nil {
			data = []byte{} // The library would bind NULL.
		}
		return statement.BindBlob(parameter, data)
	}
	switch value := reflect.ValueOf(argument); {
	case value.CanInt():
		return statement.BindInt64(parameter, value.Int())
	case value.CanUint():
		return statement.BindInt64(parameter, int64(value.Uint()))
	case value.CanFloat():
		return statement.BindFloat(parameter, value.Float())
	case value.Kind() == reflect.String:
		return statement.BindText(parameter, value.String())
	case value.Kind() == reflect.Bool:
		return statement.BindBool(parameter, value.Bool())
	case argument == nil:
		return statement.BindNull(parameter)
	default:
		return fmt.Errorf("parameter %d has the unsupported type %s", parameter, value.Type())
	}
}
