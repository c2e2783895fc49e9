package history

import "time"

// IDs is what a billing run has declared its meters' ids to be.
type IDs string

// The ids that a billing run can have.
const (
	Unique     IDs = "unique"
	Undeclared IDs = "undeclared"
)

// The terms of a billing run, on which its checker relies:
//
//   - Each meter has a register and a load, which are declared with their interval and their valid values.
//   - It is read at every multiple of BillingStep from its first reading to its last, and no two in a row are not valid.
//   - Its calls come one at a time, and each is repeated until it is acknowledged.
//   - A reading is deleted under one feeder only once another has it. With undeclared ids, its value never changes.
//   - Windows and buckets are whole hours.
const (
	Register    = "bill.kwh"
	Load        = "bill.kw"
	BillingStep = 15 * time.Minute
	// MostValid is the greatest valid value. The least is zero.
	MostValid = 1e6
	// MostPerStep bounds a load, and a register's growth in a BillingStep.
	MostPerStep = 4
)

// Exchange is one call that declares an exchange, or withdraws it.
type Exchange struct {
	Call
	Series
	Time           int64
	Final, Initial float64
	Withdraw       bool
}
