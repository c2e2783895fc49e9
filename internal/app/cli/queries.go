package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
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

const queriesPath = "/v1/queries"

// placedQuery is a running query, with the node or gateway that has it.
type placedQuery struct {
	httpapi.RunningQuery
	At string `json:"at"`
}

func queriesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "queries", Short: "List or cancel the queries that nodes and gateways are running", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cancel := &cobra.Command{Use: "cancel ID", Short: "Stop a query, on the keepers too", Args: cobra.ExactArgs(1)}
	cmd.AddCommand(withQueries(cancel, func(security transport.Security, all []placedQuery, args []string) error {
		err := transport.ErrNotFound
		if i := slices.IndexFunc(all, func(q placedQuery) bool { return q.ID == args[0] }); i >= 0 {
			ctx, stop := withinTimeout(cancel)
			defer stop()
			err = security.Request(ctx, http.MethodDelete, all[i].At, queriesPath+"?id="+url.QueryEscape(args[0]), nil)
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
		var addrs []string
		for _, n := range nodes {
			addrs = append(addrs, n.Addr)
		}
		all, answered := []placedQuery{}, false
		var failures []error
		for range 2 {
			var gateways []string
			for i, reply := range askForQueries(cmd.Context(), security, addrs) {
				if answered = answered || reply.err == nil; reply.err != nil {
					failures = append(failures, reply.err)
				}
				for _, q := range reply.list.Queries {
					all = append(all, placedQuery{q, addrs[i]})
				}
				gateways = append(gateways, reply.list.Gateways...)
			}
			slices.Sort(gateways)
			addrs, security = slices.Compact(gateways), auth.OrGateway(security)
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

func askForQueries(ctx context.Context, security transport.Security, addrs []string) []queriesReply {
	const atOnce, patience = 64, 5 * time.Second
	replies := make([]queriesReply, len(addrs))
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, addr := range addrs {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			replies[i].err = security.Request(ctx, http.MethodGet, addr, queriesPath, &replies[i].list)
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
