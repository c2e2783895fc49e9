package restoring

import (
	"errors"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Order
//msgp:limit arrays:65536

// Step is what an Order does. The numbers are stored.
type Step uint8

// The steps, in the order in which a run takes them.
const (
	// Look changes nothing.
	Look Step = iota
	// Claim makes the mark, or takes it from an earlier run, which can then write no more.
	Claim
	// Withdraw lifts the mark if it is only Claimed, and not Inherited.
	Withdraw
	// Open makes it Loading.
	Open
	// Seal makes it Sealed.
	Seal
	// Lift ends the restore.
	Lift
)

// Known reports whether this program can carry out the step.
func (s Step) Known() bool { return s <= Lift }

func (s Step) String() string {
	if names := []string{"look", "claim", "withdraw", "open", "seal", "lift"}; int(s) < len(names) {
		return names[s]
	}
	return "unknown"
}

// Order is one step of a run. Every range gets the whole order, and takes its own part.
type Order struct {
	Step  Step
	Name  Name
	Run   uint64
	Holds []Hold
	// Lacking is the keys that a partial backup may lack. Open marks them for good.
	Lacking []keys.Span
	// Follows, unless it is zero, is the only run that Claim may take the mark from, and it may not make one.
	Follows uint64
	// Tentative is for a run that only claims. The next run may withdraw its mark.
	Tentative bool
	// Strict is false only in older entries, which must replay as they did: their Claim inherits nothing, and their Lift needs no mark.
	Strict bool
	// Compared says that the backup hides no correction on the empty feeder. Without it, what the restore writes there is disputed.
	Compared format.Field[format.V5, Flag]
}

// ErrOver refuses the steps and the writes of a run that no mark names.
var ErrOver = errors.New("this restore has ended, been given up, or been taken over by a later run")

// After returns the marks of a range that has carried out an order.
func (marks Marks) After(order *Order, span keys.Span) (Marks, error) {
	if order.Step == Look {
		return marks, nil
	}
	others, own := marks.Within(span), Mark{Name: order.Name}
	if at := slices.IndexFunc(others, func(m Mark) bool { return m.Name == order.Name }); at >= 0 {
		own = others[at]
		others = slices.Delete(others, at, at+1)
	}
	wanted, marked := clip(order.Holds, span), own.Run != 0
	switch {
	case order.Step == Claim && order.Follows != 0 && len(wanted) > 0 && own.Run != order.Follows && own.Run != order.Run:
		return nil, ErrOver
	case order.Step == Claim:
		own.Inherited = own.Inherited || order.Strict && marked && own.Run != order.Run && !own.Tentative
		own.Tentative = order.Tentative && (!marked || own.Tentative)
		if own.Run = order.Run; own.Phase == Claimed {
			own.Holds = wanted
		}
	case order.Step == Withdraw:
		if own.Run == order.Run && own.Phase == Claimed && own.Tentative == order.Tentative && !own.Inherited {
			own.Holds = nil
		}
	case marked && own.Run != order.Run:
		return nil, ErrOver
	case !marked && len(wanted) > 0 && (order.Strict || order.Step != Lift):
		return nil, ErrOver
	case order.Step == Lift || len(wanted) == 0:
		own.Holds = nil
	case order.Step == Open:
		own.Phase, own.Holds, own.Compared = max(own.Phase, Loading), wanted, order.Compared
	default:
		own.Phase, own.Holds = Sealed, wanted
	}
	if len(own.Holds) == 0 {
		return others, nil
	}
	if err := others.Yield(own.Name, own.Holds); err != nil {
		return nil, err
	}
	return append(others, own), nil
}
