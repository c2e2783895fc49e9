package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meterline/client"
)

func bucketsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "buckets [NAME... | --all | --none]",
		Short: "Show or set the names that HTTP writes may give as their bucket or db",
		Long: `Show the names that HTTP writes may give as their bucket or db, or replace the list.
All accepted names share one set of readings. A write with another name gets a 503, so its
collector keeps it, and a write with no name always passes. Nodes follow within five seconds.`,
		Example: "  meterline buckets raw telegraf",
	}
	all := cmd.Flags().Bool("all", false, "accept every name")
	none := cmd.Flags().Bool("none", false, "accept only writes with no name")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, names []string) error {
		if *all && *none || (*all || *none) && len(names) > 0 {
			return usagef("give names, --all or --none, and only one of these")
		}
		if *all || *none || len(names) > 0 {
			if err := c.SetBuckets(cmd.Context(), client.Buckets{Names: names, All: *all}); err != nil {
				return err
			}
		}
		buckets, err := c.Buckets(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), buckets, *asJSON, printBuckets)
	})
}

func printBuckets(w io.Writer, b client.Buckets) {
	accepted := fmt.Sprintf("%q", b.Names)
	switch {
	case b.All:
		accepted = "every name"
	case b.First:
		accepted = "the first name that a write uses"
	case len(b.Names) == 0:
		accepted = "no names"
	}
	sayf(w, "accepted: %s", accepted)
}
