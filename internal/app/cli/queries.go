package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"meterline/client"
	"meterline/internal/app/httpapi"
	"meterline/internal/base/safetext"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

// placedQuery is a running query, with the node or gateway that has it.
type placedQuery struct {
	httpapi.RunningQuery
	queryPlace
}

// queryPlace is a node or a gateway, and the node by which it is asked. The admin's token goes to no gateway.
type queryPlace struct {
	At   string `json:"at"`
	node string
}

func (p queryPlace) ask(ctx context.Context, security transport.Security, method string, values url.Values, answer any) error {
	if p.At != p.node {
		values.Set("gateway", p.At)
	}
	return security.Request(ctx, method, p.node, "/v1/queries?"+values.Encode(), answer)
}

func queriesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "queries", Short: "List or cancel the queries that nodes and gateways are running", Args: arguments(0, 0)}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cancel := &cobra.Command{Use: "cancel ID", Short: "Stop a query, on the keepers too", Args: arguments(1, 1)}
	cmd.AddCommand(withQueries(cancel, func(security transport.Security, all []placedQuery, args []string) error {
		err := transport.ErrNotFound
		if i := slices.IndexFunc(all, func(q placedQuery) bool { return q.ID == args[0] }); i >= 0 {
			ctx, stop := withinTimeout(cancel)
			defer stop()
			err = all[i].ask(ctx, security, http.MethodDelete, url.Values{"id": {args[0]}}, nil)
		}
		if errors.Is(err, transport.ErrNotFound) {
			return fmt.Errorf("no query %q is running; it may have ended", args[0])
		} else if err == nil {
			sayf(cancel.OutOrStdout(), "cancelled")
		}
		return err
	}))
	return withQueries(cmd, func(_ transport.Security, all []placedQuery, _ []string) error {
		return show(cmd.OutOrStdout(), all, *asJSON, printQueries)
	})
}

// withQueries runs a command with the queries of every node, and of every gateway that those name.
func withQueries(cmd *cobra.Command, run func(transport.Security, []placedQuery, []string) error) *cobra.Command {
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, args []string) error {
		security, err := auth.ForClient(cmd.Flag("credentials").Value.String(), cmd.Flag("token").Value.String(), nil)
		if err != nil {
			return err
		}
		nodes, err := c.Nodes(cmd.Context())
		if err != nil {
			return err
		}
		var places []queryPlace
		for _, n := range nodes {
			places = append(places, queryPlace{n.Addr, n.Addr})
		}
		all, answered := []placedQuery{}, false
		var failures []error
		for range 2 {
			gateways := map[string]queryPlace{}
			for i, reply := range askForQueries(cmd.Context(), security, places) {
				if answered = answered || reply.err == nil; reply.err != nil {
					failures = append(failures, reply.err)
				}
				for _, q := range reply.list.Queries {
					all = append(all, placedQuery{q, places[i]})
				}
				for _, gateway := range reply.list.Gateways {
					gateways[gateway] = queryPlace{gateway, places[i].node}
				}
			}
			places = slices.Collect(maps.Values(gateways))
		}
		if !answered {
			return cmp.Or(failures...)
		}
		for _, err := range failures {
			sayf(cmd.ErrOrStderr(), "some queries may be missing: %v", err)
		}
		slices.SortFunc(all, func(a, b placedQuery) int {
			return cmp.Or(cmp.Compare(a.Token, b.Token), cmp.Compare(b.Seconds, a.Seconds))
		})
		return run(security, all, args)
	})
}

type queriesReply struct {
	list httpapi.Queries
	err  error
}

func askForQueries(ctx context.Context, security transport.Security, places []queryPlace) []queriesReply {
	const atOnce, patience = 64, 5 * time.Second
	replies := make([]queriesReply, len(places))
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, place := range places {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			replies[i].err = place.ask(ctx, security, http.MethodGet, url.Values{}, &replies[i].list)
			return nil
		})
	}
	_ = asking.Wait() // each reply has its own error
	return replies
}

func printQueries(out io.Writer, queries []placedQuery) {
	if len(queries) == 0 {
		sayf(out, "no query is running")
		return
	}
	sayf(out, "ID\tTOKEN\tSECONDS\tAT\tQUERY")
	for _, q := range queries {
		text := safetext.Line(strings.Join(strings.Fields(q.Text), " "))
		sayf(out, "%s\t%s\t%.1f\t%s\t%.200s", safetext.Line(q.ID), safetext.Line(q.Token), q.Seconds, safetext.Line(q.At), text)
	}
}
