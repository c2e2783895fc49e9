// Package library is what the Python package calls, by way of cmd/libmeterline. No call blocks for long, so that Python can attend to signals.
package library

import (
	"errors"
	"fmt"
	"time"

	"meterline/client"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

// Config has the command line's options for reaching a cluster.
type Config struct {
	Addrs                       []string
	Credentials, Token, Cluster string
	Timeout                     time.Duration
}

// Connect does not dial.
func Connect(config Config) (*client.Client, error) {
	c, err := client.New(client.Config{
		Addrs: config.Addrs, Credentials: config.Credentials, Token: config.Token, Cluster: config.Cluster, Timeout: config.Timeout, Patience: config.Timeout,
	})
	return c, invalid(err)
}

// Request has the options of the command line's query.
type Request struct {
	params.Selection
	Summary params.Summary
	Partial bool
	// Now, in nanoseconds since 1970, is the same each time that a query is run.
	Now int64
}

// query has summary set unless it is of points.
type query struct {
	points  client.Query
	summary *client.SummaryQuery
}

func (r *Request) query() (q query, err error) {
	if q.points, err = r.Query(time.Unix(0, r.Now)); err != nil {
		return q, invalid(err)
	}
	if q.points.Partial = r.Partial; r.Summary.IsGiven() {
		zone, _ := r.Location() // checked with the query
		q.summary = new(client.SummaryQuery)
		*q.summary, err = r.Summary.Query(q.points, zone)
	}
	return q, invalid(err)
}

// Check returns what would be wrong with the request wherever it was sent.
func (r *Request) Check() error {
	_, err := r.query()
	return err
}

// Schema returns that of the answer, as an Arrow message.
func (r *Request) Schema() ([]byte, error) {
	q, err := r.query()
	return export.Schema(q.summary, r.Partial), err
}

func invalid(err error) error {
	if err == nil || errors.Is(err, client.ErrInvalid) {
		return err
	}
	return fmt.Errorf("%w: %w", client.ErrInvalid, err)
}

// Failure is an error as Python sees it. Kind names the class of its exception.
type Failure struct {
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

// FailureOf returns nil for no error.
func FailureOf(err error) *Failure {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrClosed):
		return &Failure{"Closed", err.Error()}
	case errors.Is(err, client.ErrDenied):
		return &Failure{"Denied", err.Error()}
	case errors.Is(err, client.ErrInvalid):
		return &Failure{"Invalid", err.Error()}
	case errors.Is(err, client.ErrUnavailable):
		return &Failure{"Unavailable", err.Error()}
	}
	return &Failure{"Error", err.Error()}
}
