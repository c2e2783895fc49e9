package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meterline/client"
)

func bucketsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "buckets",
		Short: "Show or set the names that HTTP writes may give as their bucket or db",
		Long: `Show the names that HTTP writes may give as their bucket or db. All share one set of readings.
A write with another name gets a 503, so its collector keeps it. A write with no name always passes.`,
		Args: cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.AddCommand(setBucketsCommand())
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error { return showBuckets(cmd, c, *asJSON) })
}

func setBucketsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set (NAME... | --all | --none)",
		Short:   "Replace the list of accepted names; nodes follow within five seconds",
		Example: "  meterline buckets set raw telegraf",
	}
	all := cmd.Flags().Bool("all", false, "accept every name")
	none := cmd.Flags().Bool("none", false, "accept only writes with no name")
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, names []string) error {
		if *all && *none || (*all || *none) == (len(names) > 0) {
			return usagef("give names, --all or --none, and only one of these")
		}
		if strings.Contains(strings.Join(names, ""), ",") {
			return usagef("put spaces between the names, not commas")
		}
		if err := c.SetBuckets(cmd.Context(), client.Buckets{Names: names, All: *all}); err != nil {
			return err
		}
		return showBuckets(cmd, c, false)
	})
}

func showBuckets(cmd *cobra.Command, c *client.Client, asJSON bool) error {
	buckets, err := c.Buckets(cmd.Context())
	if err != nil {
		return err
	}
	return show(cmd.OutOrStdout(), buckets, asJSON, printBuckets)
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
