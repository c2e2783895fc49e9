package cli

import (
	"cmp"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
)

func nodeListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List every node, with its zone, version, state and disk", Args: arguments(0, 0)}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return connected(cmd, client.DefaultTimeout, func(c *client.Client, _ []string) error {
		nodes, err := c.Nodes(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), nodes, *asJSON, printNodes)
	})
}

func printNodes(out io.Writer, nodes []client.NodeStatus) {
	cell := func(text string) string { return cmp.Or(safetext.Line(text), "-") }
	sayf(out, "NAME\tADDRESS\tZONE\tVERSION\tSTATE\tSEATS\tSTORED\tDISK FREE\tSPEAKS")
	for _, n := range nodes {
		known := cell(n.Name) + "\t" + cell(n.Addr) + "\t" + cell(n.Zone) + "\t" + cell(n.Version) + "\t" + string(n.State)
		speaks := "-"
		if n.Speaks != 0 {
			speaks = strconv.Itoa(n.Speaks)
		}
		if n.State == client.NodeSilent || n.State == client.NodeOutdated {
			sayf(out, "%s\t-\t-\t-\t%s", known, speaks)
		} else {
			sayf(out, "%s\t%d\t%s\t%s of %s\t%s", known, n.Seats, size(n.StoredBytes), size(n.FreeBytes), size(n.TotalBytes), speaks)
		}
	}
}
