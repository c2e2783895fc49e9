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
		Long: `Show the names that HTTP writes may give as their bucket or db, and as their org. All share one set of readings.
A write with another name gets a 503, so its collector keeps it. The name "" stands for a write that gives none.`,
		Args: arguments(0, 0),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.AddCommand(setBucketsCommand())
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error { return showBuckets(cmd, c, *asJSON) })
}

func setBucketsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set (NAME... | --all | --none) [--org ORG]...",
		Short:   "Replace the list of accepted names; nodes follow within five seconds",
		Example: `  meterline buckets set raw telegraf --org grid --org ""`,
	}
	all := cmd.Flags().Bool("all", false, "accept every name and every org")
	none := cmd.Flags().Bool("none", false, "accept only writes with no name")
	orgs := cmd.Flags().StringArray("org", nil, "an accepted `org`; repeat it for more (default those accepted so far)")
	allOrgs := cmd.Flags().Bool("all-orgs", false, "accept every org")
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, names []string) error {
		if *all && *none || (*all || *none) == (len(names) > 0) {
			return usagef("give names, --all or --none, and only one of these")
		}
		if strings.Contains(strings.Join(names, ""), ",") {
			return usagef("put spaces between the names, not commas")
		}
		if strings.Contains(strings.Join(*orgs, ""), ",") {
			return usagef("repeat --org for each org, with no commas")
		}
		if (*all || *allOrgs) && len(*orgs) > 0 {
			return usagef("--org cannot go with --all or --all-orgs")
		}
		if err := c.SetBuckets(cmd.Context(), client.Buckets{Names: names, Orgs: *orgs, All: *all, AllOrgs: *allOrgs}); err != nil {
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
	if b.Lost {
		sayf(w, "an accepted loss may have taken the lists; give them again with `meterline buckets set`")
	}
	sayf(w, "accepted: %s", describeAccepted("name", b.Names, b.All, b.First))
	sayf(w, "orgs: %s", describeAccepted("org", b.Orgs, b.All || b.AllOrgs, b.FirstOrg))
}

func describeAccepted(kind string, names []string, all, first bool) string {
	switch {
	case all:
		return "every " + kind
	case first && len(names) > 0:
		return fmt.Sprintf("%q, and the first %s that a write uses", names, kind)
	case first:
		return "the first " + kind + " that a write uses"
	case len(names) == 0:
		return "no " + kind + "s"
	}
	return fmt.Sprintf("%q", names)
}
