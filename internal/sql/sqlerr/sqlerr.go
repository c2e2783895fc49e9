// Package sqlerr has the errors of SQL, with PostgreSQL's codes.
//
// Nearly any step of an expression can fail, and the only response is to end the statement. So the packages
// under sql panic with an *Error, and whoever serves a client turns it back into an error with Try.
package sqlerr

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"
	"unicode/utf8"
)

// Code is an SQLSTATE.
type Code string

// The codes, from appendix A of PostgreSQL's manual.
const (
	ProtocolViolation  Code = "08P01"
	NotSupported       Code = "0A000"
	Cardinality        Code = "21000"
	OutOfRange         Code = "22003"
	BadTime            Code = "22007"
	TimeOutOfRange     Code = "22008"
	BadZoneOffset      Code = "22009"
	BadSubstring       Code = "22011"
	DivisionByZero     Code = "22012"
	BadPower           Code = "2201F"
	BadBucket          Code = "2201G"
	BadLimit           Code = "2201W"
	BadOffset          Code = "2201X"
	BadEncoding        Code = "22021"
	BadParameter       Code = "22023"
	BadEscape          Code = "22025"
	BadText            Code = "22P02"
	BadBinary          Code = "22P03"
	ReadOnly           Code = "25006"
	NoTransaction      Code = "25P01"
	FailedTransaction  Code = "25P02"
	NotAuthorized      Code = "28000"
	BadPassword        Code = "28P01"
	NoStatement        Code = "26000"
	NoCursor           Code = "34000"
	NoSavepoint        Code = "3B001"
	Syntax             Code = "42601"
	DuplicateColumn    Code = "42701"
	DuplicateAlias     Code = "42712"
	AmbiguousColumn    Code = "42702"
	NoColumn           Code = "42703"
	NoObject           Code = "42704"
	AmbiguousFunction  Code = "42725"
	Grouping           Code = "42803"
	TypeMismatch       Code = "42804"
	WrongObject        Code = "42809"
	CannotCast         Code = "42846"
	NoFunction         Code = "42883"
	NoTable            Code = "42P01"
	NoParameter        Code = "42P02"
	DuplicateCursor    Code = "42P03"
	DuplicateName      Code = "42P05"
	AmbiguousParameter Code = "42P08"
	BadReference       Code = "42P10"
	NoParameterType    Code = "42P18"
	Windowing          Code = "42P20"
	Busy               Code = "53000"
	TooManySessions    Code = "53300"
	PastLimit          Code = "54000"
	TooComplex         Code = "54001"
	WrongState         Code = "55000"
	Canceled           Code = "57014"
	Shutdown           Code = "57P01"
	Unavailable        Code = "58000"
	Internal           Code = "XX000"
)

// Error ends a statement.
type Error struct {
	Code    Code
	Message string
	// Position counts characters of the statement from 1. Zero is none.
	Position int
	cause    error
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error { return e.cause }

// Passing reports whether the same statement may succeed later.
func (e *Error) Passing() bool {
	return e.Code == Busy || e.Code == Canceled || e.Code == Shutdown || e.Code == Unavailable
}

// New returns an error to panic with.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Unsupported names something that PostgreSQL has.
func Unsupported(format string, args ...any) *Error {
	return New(NotSupported, "%s is not supported", fmt.Sprintf(format, args...))
}

// From gives an error a code, unless it has one.
func From(code Code, err error) *Error {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded
	}
	return &Error{Code: code, Message: err.Error(), cause: err}
}

// Try returns the error that work panics with. A bug ends only its statement too, as sessions share no state.
func Try(work func()) (failure *Error) {
	defer func() {
		switch thrown := recover().(type) {
		case nil:
		case *Error:
			failure = thrown
		default:
			slog.Error("a statement met a bug", "panic", thrown, "stack", string(debug.Stack()))
			failure = New(Internal, "internal error: %v", thrown)
		}
	}()
	work()
	return nil
}

// CheckEncoding refuses what PostgreSQL's text cannot hold.
func CheckEncoding(text string) {
	if !utf8.ValidString(text) || strings.ContainsRune(text, 0) {
		panic(New(BadEncoding, `invalid byte sequence for encoding "UTF8"`))
	}
}
