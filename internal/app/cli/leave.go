package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
)

func leaveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "leave {NAME... | --zone ZONE}",
		Short: "Hand over all that some nodes hold, and say when they can be switched off",
		Long: "Hand over all that some nodes hold, and say when they can be switched off.\n" +
			"They go on leaving if this command is interrupted or they are restarted, and take no seat until --cancel.",
	}
	zone := cmd.Flags().String("zone", "", "every node of this `zone`")
	cancel := cmd.Flags().Bool("cancel", false, "have the nodes stay after all, and take seats again")
	cmd.Args = func(_ *cobra.Command, names []string) error {
		if (len(names) == 0) == (*zone == "") {
			return errors.New("name some nodes, or else give --zone")
		}
		return nil
	}
	var printing sync.Mutex
	return administer(cmd, func(ctx context.Context, c *client.Client, names []string) (string, error) {
		nodes, err := leavers(ctx, c, names, *zone)
		if err != nil {
			return "", err
		}
		// All are told at once, or they would hand their seats to each other.
		var told sync.WaitGroup
		failures := make([]error, len(nodes))
		for i, node := range nodes {
			told.Go(func() {
				if *cancel {
					failures[i] = c.Stay(ctx, node)
					return
				}
				failures[i] = c.Drain(ctx, node, func(p client.LeaveProgress) {
					printing.Lock()
					defer printing.Unlock()
					if !p.Done {
						sayf(cmd.ErrOrStderr(), "%s is leaving: %s to hand over; %s (%s) still needed", safetext.Line(node.Name), count(p.Seats, "seat"), count(p.Stores, "store"), size(p.Bytes))
					}
				})
			})
		}
		told.Wait()
		return leaveVerdict(nodes, *cancel), errors.Join(failures...)
	})
}

func leaveVerdict(nodes []client.Node, cancelled bool) string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.Name
	}
	who := safetext.Line(strings.Join(names, ", "))
	switch {
	case cancelled:
		return who + " may take seats again"
	case len(names) == 1:
		return who + " has handed everything over, and is safe to switch off"
	}
	return who + " have handed everything over, and are safe to switch off"
}

// leavers finds them all before any is told. A zone's silent nodes are among them, so that it is never called empty while they have seats.
func leavers(ctx context.Context, c *client.Client, names []string, zone string) (found []client.Node, _ error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		node, err := c.FindNode(ctx, name)
		if err != nil {
			return nil, err
		}
		found = append(found, node)
	}
	if zone == "" {
		return found, nil
	}
	all, err := c.Nodes(ctx)
	for _, n := range all {
		if n.Zone == zone {
			found = append(found, n.Node)
		}
	}
	if err == nil && found == nil {
		err = fmt.Errorf("no node is in zone %q; see `meterline node list`", zone)
	}
	return found, err
}
