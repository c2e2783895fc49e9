// Package receipts is a range's record of the offers that gatherers have saved in it.
//
// A sender that hears nothing from its gatherer recalls its ticket in each of its ranges. The log then decides, once
// and for all: either the ticket's points were saved there, or they never will be, and the sender writes them itself.
// journal/receipts.md has the reasons.
package receipts

import (
	"cmp"
	"slices"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Ticket Tickets Word Record Book Page
//msgp:limit arrays:65536

const (
	// MaxWords bounds the tickets of one piece.
	MaxWords = 256
	// A record has so many books, and so many pages in all of them. They are part of the format, since all seats must forget alike.
	maxBooks, maxPages = 64, 1024
)

// Ticket lets one offer join a wave. The zero value is none.
type Ticket struct {
	// Gatherer is a random id of one start of a node, which numbers its tickets in the order in which it gives them.
	Gatherer, Number uint64
	// Date is positive, and by the gatherer's time of day. A wrong one can cost an answer, and never makes one wrong.
	Date int64
}

// Tickets are some of one wave's.
type Tickets struct {
	Gatherer uint64
	// Earliest and Latest bound their dates.
	Earliest, Latest int64
	Words            []Word
}

// Word has a bit for each of the 64 numbers from 64 * Index.
type Word struct{ Index, Bits uint64 }

// Add takes a ticket whose number is no less than any before.
func (t *Tickets) Add(ticket Ticket) {
	t.Gatherer, t.Earliest, t.Latest = ticket.Gatherer, min(cmp.Or(t.Earliest, ticket.Date), ticket.Date), max(t.Latest, ticket.Date)
	if last := len(t.Words) - 1; last < 0 || t.Words[last].Index != ticket.Number/64 {
		t.Words = append(t.Words, Word{Index: ticket.Number / 64})
	}
	t.Words[len(t.Words)-1].Bits |= 1 << (ticket.Number % 64)
}

// Record is part of a range's replicated state. The zero value is empty.
type Record struct {
	// Books are in the order of their last use.
	Books []Book
	// Forgotten is the latest Date of any book that has been dropped.
	Forgotten int64
}

// Book is what a range knows of one gatherer.
type Book struct {
	Gatherer uint64
	// Date is the latest of its tickets'. Those dated up to Forgotten may have been in an earlier book.
	Date, Forgotten int64
	// Pages ascend by Index. Those before From have been dropped.
	From  uint64
	Pages []Page
}

// Page is a Word of tickets that are decided. Several have one Index if the horizon moved between them.
type Page struct {
	Index, Saved, Recalled uint64
	// Horizon is the time before which the saved ones had their points left out.
	Horizon int64
}

// Status is what a range knows of some tickets.
type Status uint8

// The statuses.
const (
	// Open: none has been saved or recalled.
	Open Status = iota
	Saved
	Recalled
	Forgotten
)

// Status returns that of the first of the tickets that is not open, and its horizon if it is saved.
func (r *Record) Status(t *Tickets) (_ Status, horizon int64) {
	book := r.bookOf(t)
	for _, word := range t.Words {
		from, to := book.search(word.Index)
		if status, horizon := statusIn(book.Pages[from:to], word); status != Open {
			return status, horizon
		}
		if book.forgets(t, word) {
			return Forgotten, 0
		}
	}
	return Open, 0
}

func statusIn(pages []Page, word Word) (_ Status, horizon int64) {
	for _, page := range pages {
		switch {
		case page.Index != word.Index:
		case page.Saved&word.Bits != 0:
			return Saved, page.Horizon
		case page.Recalled&word.Bits != 0:
			return Recalled, 0
		}
	}
	return Open, 0
}

// StatusIn returns a ticket's in some of its gatherer's pages, or Open if they lack it.
func (t Ticket) StatusIn(pages []Page) (_ Status, horizon int64) {
	return statusIn(pages, Word{t.Number / 64, 1 << (t.Number % 64)})
}

// Sort returns pages that have those of the tickets which are decided, and the tickets that are open. Any others are forgotten.
func (r *Record) Sort(t *Tickets) (decided []Page, open Tickets) {
	book, open := r.bookOf(t), Tickets{Gatherer: t.Gatherer, Earliest: t.Earliest, Latest: t.Latest}
	for _, word := range t.Words {
		from, to := book.search(word.Index)
		for _, page := range book.Pages[from:to] {
			if page.Saved, page.Recalled = page.Saved&word.Bits, page.Recalled&word.Bits; page.Saved|page.Recalled != 0 {
				decided, word.Bits = append(decided, page), word.Bits&^(page.Saved|page.Recalled)
			}
		}
		if word.Bits != 0 && !book.forgets(t, word) {
			open.Words = append(open.Words, word)
		}
	}
	return decided, open
}

func (r *Record) bookOf(t *Tickets) Book {
	if at := r.find(t.Gatherer); at >= 0 {
		return r.Books[at]
	}
	return Book{Forgotten: r.Forgotten}
}

func (b *Book) forgets(t *Tickets, word Word) bool {
	return word.Index < b.From || t.Earliest <= b.Forgotten
}

func (r *Record) find(gatherer uint64) int {
	return slices.IndexFunc(r.Books, func(b Book) bool { return b.Gatherer == gatherer })
}

// search returns where the pages of an index are, or belong. That is nearly always among the last.
func (b *Book) search(index uint64) (from, to int) {
	for to = len(b.Pages); to > 0 && b.Pages[to-1].Index > index; {
		to--
	}
	for from = to; from > 0 && b.Pages[from-1].Index == index; {
		from--
	}
	return from, to
}

// Save takes open tickets.
func (r *Record) Save(t *Tickets, horizon int64) {
	r.decide(t, horizon, func(p *Page, bits uint64) { p.Saved |= bits })
}

// Recall decides those of the tickets that are open.
func (r *Record) Recall(t *Tickets, horizon int64) {
	if _, open := r.Sort(t); len(open.Words) > 0 {
		r.decide(&open, horizon, func(p *Page, bits uint64) { p.Recalled |= bits })
	}
}

func (r *Record) decide(t *Tickets, horizon int64, mark func(*Page, uint64)) {
	book := Book{Gatherer: t.Gatherer, Forgotten: r.Forgotten}
	if at := r.find(t.Gatherer); at >= 0 {
		book = r.Books[at]
		r.Books = slices.Delete(r.Books, at, at+1)
	}
	book.Date = max(book.Date, t.Latest)
	for _, word := range t.Words {
		from, at := book.search(word.Index)
		if from == at || book.Pages[at-1].Horizon != horizon {
			book.Pages, at = slices.Insert(book.Pages, at, Page{Index: word.Index, Horizon: horizon}), at+1
		}
		mark(&book.Pages[at-1], word.Bits)
	}
	r.Books = append(r.Books, book)
	r.forget()
}

// forget drops the book of the earliest date, and not the idlest, so that a clock that is ahead makes no other's tickets look old.
func (r *Record) forget() {
	if len(r.Books) > maxBooks {
		earliest := slices.MinFunc(r.Books, func(a, b Book) int { return cmp.Compare(a.Date, b.Date) })
		at := r.find(earliest.Gatherer)
		r.Books, r.Forgotten = slices.Delete(r.Books, at, at+1), max(r.Forgotten, earliest.Date)
	}
	excess := -maxPages
	for i := range r.Books {
		excess += len(r.Books[i].Pages)
	}
	for i := 0; excess > 0; i++ {
		book := &r.Books[i]
		for ; excess > 0 && len(book.Pages) > 0; excess-- {
			book.From, book.Pages = max(book.From, book.Pages[0].Index+1), book.Pages[1:]
		}
		if len(book.Pages) == 0 {
			book.Pages = nil
		}
	}
}

// Clone returns a record that shares nothing with r.
func (r *Record) Clone() Record {
	clone := Record{slices.Clone(r.Books), r.Forgotten}
	for i := range clone.Books {
		clone.Books[i].Pages = slices.Clone(clone.Books[i].Pages)
	}
	return clone
}
