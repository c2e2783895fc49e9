package flow

import "time"

// paceBurst is how much unused time a Pace saves up.
const paceBurst = 100 * time.Millisecond

// Pace lets things start at once while they are few, and spaces them out when they are many. The zero value is ready.
type Pace struct{ next time.Duration }

// Next returns when the next may start, which may be past.
func (p *Pace) Next() time.Duration { return p.next }

// Spend notes a start that takes the given time to earn. The next is never put off by more than longest.
func (p *Pace) Spend(now, cost, longest time.Duration) {
	p.next = min(max(p.next, now-paceBurst)+cost, now+longest)
}

// book gives a caller the next free time, and returns the wait until then. Callers who keep to that come once in each gap, however many they are.
func (p *Pace) book(now, gap time.Duration) time.Duration {
	p.Spend(now, gap, Memory)
	return max(p.next-now, 0)
}
