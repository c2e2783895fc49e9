package admin

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/query"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/attribute"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// AttributeTable is rows of attributes.
type AttributeTable struct {
	Names []string
	// Rows is read twice: once to check all rows, and once to store them. A row need last only until the next.
	Rows iter.Seq2[attribute.Row, error]
	// Progress, if set, is told how many have been checked or stored. Its step is "checked" or "stored".
	Progress func(step string, rows int64)
}

// LoadAttributes gives meters dated attributes, and needs the admin right. A row replaces what its meter has for the same time and attributes.
//
// If any row is invalid, none is stored, and the error is ErrRefused. Otherwise rows take effect as they are stored. After ErrUnknown, load them again.
// It fails with ErrUnavailable while a restore is unfinished.
func (c *Client) LoadAttributes(ctx context.Context, table AttributeTable) (rows int64, err error) {
	load, err := c.prepareLoad(ctx, &table)
	if err != nil {
		return 0, unfinished{route.ErrRefused, "no attribute was changed", err}
	}
	if rows, err = c.storeRows(admission.NextPart(ctx), &table, load); err == nil {
		err = c.requireNoRestore(admission.NextPart(ctx))
	}
	if err != nil {
		return rows, unfinished{route.ErrUnknown, "the load is unfinished, and safe to repeat", write.CauseAlone(err)}
	}
	return rows, nil
}

// eachRow checks them as it gives them.
func (t *AttributeTable) eachRow(take func(row *attribute.Row, number int64) error) error {
	var number int64
	for row, err := range t.Rows {
		if number++; err != nil {
			return route.Invalid(err)
		} else if err := row.Check(t.Names); err != nil {
			return route.Invalid(fmt.Errorf("row %d: %w", number, err))
		} else if err := take(&row, number); err != nil {
			return err
		}
	}
	return nil
}

func (t *AttributeTable) tell(step string, rows int64) {
	if t.Progress != nil {
		t.Progress(step, rows)
	}
}

// prepareLoad changes nothing, and returns the load's number.
func (c *Client) prepareLoad(ctx context.Context, table *AttributeTable) (load int64, err error) {
	if len(table.Names) == 0 {
		return 0, route.Invalid(errors.New("no attribute is named"))
	} else if err := attribute.CheckNames(table.Names); err != nil {
		return 0, route.Invalid(err)
	}
	if err := c.requireNoRestore(ctx); err != nil {
		return 0, err
	}
	if err := table.eachRow(func(_ *attribute.Row, number int64) error {
		if number%attributes.EntriesPerPart != 0 {
			return nil
		}
		table.tell("checked", number)
		return ctx.Err()
	}); err != nil {
		return 0, err
	}
	catalog, err := c.catalogForLoads(ctx)
	if err != nil {
		return 0, err
	}
	return catalog.NextLoad(time.Now().UnixNano()), catalog.Admit(table.Names)
}

// catalogForLoads goes by all entries while a loss may have taken the catalog. A load with too low a number would replace nothing.
func (c *Client) catalogForLoads(ctx context.Context) (attributes.Catalog, error) {
	facts, err := c.markedDeclarations(ctx)
	if err != nil {
		return attributes.Catalog{}, err
	}
	store := c.attributes(ctx)
	catalog, err := store.Catalog()
	if err == nil && (facts.Unsure || len(store.Lost) > 0) {
		err = store.Recount(&catalog)
	}
	return catalog, err
}

// requireNoRestore fails while one may bring attributes.
func (c *Client) requireNoRestore(ctx context.Context) error {
	return c.requireNoSign(ctx, restoring.Sign(attributes.Space), "bring attributes")
}

func (c *Client) attributes(ctx context.Context) *attributes.Store {
	cluster := c.remote.Operations(ctx)
	return &attributes.Store{Reader: cluster, Cluster: cluster}
}

func (c *Client) storeRows(ctx context.Context, table *AttributeTable, load int64) (stored int64, err error) {
	if err := c.attributes(ctx).Begin(table.Names, load); err != nil {
		return 0, err
	}
	saver := attributeSaver{client: c, ctx: ctx}
	var read int64
	err = saver.finish(table.eachRow(func(row *attribute.Row, number int64) error {
		for e := range row.Entries(table.Names, load, number) {
			saver.part.Add(e)
		}
		if read = number; saver.part.Len() < attributes.EntriesPerPart {
			return nil
		}
		return saver.send(func() { stored = number; table.tell("stored", number) })
	}))
	if err != nil {
		return stored, err
	}
	return read, nil
}

// attributeSaver saves one part while the next is being filled.
type attributeSaver struct {
	client *Client
	ctx    context.Context
	stands func() error
	part   attributes.Part
	// wait returns the outcome of the part that is being saved, if there is one.
	wait func() error
}

// send calls saved later, on the caller's goroutine, if the part has been.
func (s *attributeSaver) send(saved func()) error {
	if err := s.await(); err != nil {
		return err
	}
	s.ctx = admission.NextPart(s.ctx)
	store, part, outcome := s.client.attributes(s.ctx), s.part, make(chan error, 1)
	go func() { outcome <- store.Save(&part, s.stands) }()
	s.part, s.wait = attributes.Part{}, func() error {
		err := <-outcome
		if err == nil && saved != nil {
			saved()
		}
		return err
	}
	return nil
}

func (s *attributeSaver) await() error {
	wait := s.wait
	if s.wait = nil; wait == nil {
		return nil
	}
	return wait()
}

// finish saves the last part, unless filling has failed.
func (s *attributeSaver) finish(failure error) error {
	if failure == nil && s.part.Len() > 0 {
		failure = s.send(nil)
	}
	if err := s.await(); failure == nil {
		return err
	}
	return failure
}

// attributesOfDelete has no meters unless the delete is of all their channels and times. With ids per feeder, it may be of some feeders.
func (c *Client) attributesOfDelete(ctx context.Context, q *plan.Select) (attributes.Delete, error) {
	d := attributes.Delete{Store: c.attributes(ctx), Draw: rand.Float64}
	if len(q.Meters) == 0 || len(q.Channels) > 0 || q.From != keys.MinTime || q.To != keys.MaxTime {
		return d, nil
	}
	if len(q.Feeders) > 0 {
		facts, err := c.markedDeclarations(ctx)
		if err != nil || facts.IDs != declared.IDsPerFeeder {
			return d, err
		}
	}
	d.Meters, d.Feeders = q.Meters, keys.Spans(query.Request(q).Spans).Disjoint()
	if len(q.Feeders) == 0 {
		d.Feeders = nil
	}
	return d, nil
}

func (c *Client) markedDeclarations(ctx context.Context) (declared.Facts, error) {
	return c.remote.DeclarationsBy(ctx, func(ctx context.Context, _ setting.Log) (setting.State, error) {
		return setting.Get(ctx, c.remote.MarkedSetting(remote.DeclarationsSetting))
	})
}

// attributesInReach returns the loads that a prepared delete takes.
func (c *Client) attributesInReach(ctx context.Context, q *plan.Select) (loads attributes.Reach, err error) {
	d, err := c.attributesOfDelete(ctx, q)
	if err == nil {
		loads, err = d.Reach()
	}
	return loads, err
}

// deleteAttributes follows the delete of the readings.
func (c *Client) deleteAttributes(ctx context.Context, q *plan.Select, loads attributes.Reach) error {
	d, err := c.attributesOfDelete(ctx, q)
	// Afterwards would be too late, as a restore could bring them back and end in between.
	if err == nil && len(d.Meters) > 0 {
		err = c.requireNoRestore(ctx)
	}
	if d.Loads = loads; err == nil {
		err = d.Run()
	}
	if err != nil {
		return unfinished{route.ErrUnknown, "the delete is unfinished, and safe to repeat; its readings are gone, but attributes may remain", write.CauseAlone(err)}
	}
	return nil
}
