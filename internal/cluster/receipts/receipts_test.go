package receipts

import (
	"math/rand/v2"
	"testing"
)

func only(ticket Ticket) *Tickets {
	var t Tickets
	t.Add(ticket)
	return &t
}

type outcome struct {
	status  Status
	horizon int64
}

// Whatever the clocks say, a record is right or says that it has forgotten.
func TestARecordAgreesWithAMap(t *testing.T) {
	for seed := range uint64(6) {
		r := rand.New(rand.NewPCG(seed, 0))
		gatherers, stride := []uint64{2, 3 * maxBooks}[seed%2], []uint64{2, 40, 400}[seed%3]
		var record Record
		var given []Ticket
		truth, numbers, seen := map[Ticket]outcome{}, map[uint64]uint64{}, map[Status]int{}
		for step := range int64(6000) {
			gatherer := 1 + r.Uint64N(gatherers)
			numbers[gatherer] += 1 + r.Uint64N(stride)
			given = append(given, Ticket{gatherer, numbers[gatherer], 1 + step + int64(gatherer%3)*500})
			ticket := given[len(given)-1-r.IntN(min(len(given), []int{3, 6000}[r.IntN(2)]))]
			status, horizon := record.Status(only(ticket))
			if seen[status]++; status != Forgotten && (outcome{status, horizon}) != truth[ticket] {
				t.Fatalf("seed %d: %v is %v from %d, and should be %v", seed, ticket, status, horizon, truth[ticket])
			}
			if horizon = step / 50; status == Open && r.IntN(2) == 0 {
				record.Save(only(ticket), horizon)
				truth[ticket] = outcome{Saved, horizon}
			} else if status == Open {
				record.Recall(only(ticket), horizon)
				truth[ticket] = outcome{status: Recalled}
			}
			if step%100 == 0 {
				record = record.Clone()
			}
		}
		pages := 0
		for _, book := range record.Books {
			pages += len(book.Pages)
		}
		if len(record.Books) > maxBooks || pages > maxPages || seen[Saved] == 0 || seen[Recalled] == 0 || seed > 0 && seen[Forgotten] == 0 {
			t.Errorf("seed %d: %d books and %d pages gave %v", seed, len(record.Books), pages, seen)
		}
	}
}

func TestAClockThatIsAheadCostsOthersNoReceipt(t *testing.T) {
	var record Record
	var previous Ticket
	for i := range uint64(10 * maxBooks) {
		record.Save(only(Ticket{1, 64 * i, 1<<60 + int64(i)}), 0)
		ticket := Ticket{2 + i, 1, 1 + int64(i)}
		if status, _ := record.Status(only(ticket)); status != Open {
			t.Fatalf("the first ticket of start %d is %v", i, status)
		}
		record.Save(only(ticket), 0)
		if status, _ := record.Status(only(previous)); i > 0 && status != Saved {
			t.Fatalf("the ticket before start %d is %v", i, status)
		}
		previous = ticket
	}
}
