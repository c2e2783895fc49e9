package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

func asideCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "aside",
		Short: "List, export or discard the points that nodes have set aside after a loss",
		Args:  arguments(0, 0),
		RunE:  func(*cobra.Command, []string) error { return usagef("choose list, export or discard") },
	}
	cmd.AddCommand(asideListCommand(), asideExportCommand(), asideDiscardCommand())
	return cmd
}

func asideListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List what the running nodes have set aside", Args: arguments(0, 0)}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return connected(cmd, 0, func(c *client.Client, _ []string) error {
		all, err := findAsides(cmd, c, nil)
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), all, *asJSON, printAsides)
	})
}

func printAsides(out io.Writer, all []client.Aside) {
	if len(all) == 0 {
		sayf(out, "no running node has points set aside")
		return
	}
	sayf(out, "NAME\tRANGE\tFROM\tUP TO\tBYTES\tSTAYS UNTIL")
	for _, aside := range all {
		until := "its range has three copies"
		if aside.WrittenOff {
			until = "you discard it"
		}
		sayf(out, "%s\t%s\t%s\t%s\t%d\t%s", aside.Name, aside.Range, aside.From, aside.To, aside.Bytes, until)
	}
}

// findAsides returns those with the given names, or all if there is none.
func findAsides(cmd *cobra.Command, c *client.Client, names []string) ([]client.Aside, error) {
	ctx, cancel := withinTimeout(cmd)
	defer cancel()
	all, err := c.Asides(ctx)
	if err != nil || len(names) == 0 {
		return all, err
	}
	for _, name := range names {
		if !slices.ContainsFunc(all, func(aside client.Aside) bool { return aside.Name == name }) {
			return nil, fmt.Errorf("no running node has %q set aside; see `meterline aside list`", name)
		}
	}
	return slices.DeleteFunc(all, func(aside client.Aside) bool { return !slices.Contains(names, aside.Name) }), nil
}

func asideExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export NAME",
		Short: "Write its points as CSV, which 'meterline import' reads",
		Long: `Write its points as CSV, which 'meterline import' reads. Parts that are damaged are left out.
The points may since have been corrected or deleted, and importing them would undo that.
Any exchanges, declarations and settings are listed on standard error, and any attributes are named there.`,
		Args: arguments(1, 1),
	}
	output := cmd.Flags().StringP("output", "o", "", "write to this `file`, which appears only once it is whole")
	attributes := cmd.Flags().Bool("attributes", false, "write its attributes instead, which 'meterline meters load' reads")
	return connected(cmd, 0, func(c *client.Client, names []string) error {
		found, err := findAsides(cmd, c, names)
		if err != nil {
			return err
		}
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		write := func(out io.Writer) error {
			rows := c.ReadAside(ctx, found[0])
			if *attributes {
				for rows.Next() {
				}
				if rows.Err() != nil {
					return rows.Err()
				}
				return export.CopyAttributeRows(midRow(out), rows.AttributeNames(), c.ReadAsideAttributes(ctx, found[0], rows.AttributeNames()))
			}
			if _, err := export.Copy(midRow(out), export.CSV, rows, false); err != nil {
				return err
			}
			return printOthersAside(cmd.ErrOrStderr(), rows)
		}
		if *output == "" {
			return write(cmd.OutOrStdout())
		}
		return writeWhole(*output, write)
	})
}

// printOthersAside gives all that rows have had beside their points.
func printOthersAside(w io.Writer, rows *client.AsideRows) error {
	if names := rows.AttributeNames(); len(names) > 0 {
		sayf(w, "It also has meters' attributes, which --attributes writes: %s", strings.Join(names, " "))
	}
	settings := rows.Settings()
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		sayf(w, "It also has the setting %s: %s", name, safetext.Line(settings[name]))
	}
	facts, err := rows.Declarations()
	if err != nil {
		return err
	}
	if facts.Unsure = false; !facts.IsEmpty() {
		sayf(w, "It also has these declarations:")
		if err := show(w, params.DeclarationsText(facts), false, printDeclarations); err != nil {
			return err
		}
	}
	if len(rows.Exchanges()) == 0 {
		return nil
	}
	sayf(w, "It also has these exchanges, which 'meterline declare exchange --file' reads:")
	return params.WriteExchanges(w, rows.Exchanges())
}

func asideDiscardCommand() *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use:   "discard {NAME... | --all}",
		Short: "Delete points that a loss has set aside, for good",
		Args: func(_ *cobra.Command, names []string) error {
			if all == (len(names) > 0) {
				return errors.New("either give names, or --all")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "all that running nodes keep until you discard it")
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	return connected(cmd, 0, func(c *client.Client, names []string) error {
		chosen, err := findAsides(cmd, c, names)
		if err != nil {
			return err
		}
		chosen = slices.DeleteFunc(chosen, func(aside client.Aside) bool { return all && !aside.WrittenOff })
		if len(chosen) > 0 && !*yes {
			sayf(cmd.OutOrStdout(), "This deletes these for good. They may hold the last copy of some points, attributes or declarations.")
			if err := errors.Join(show(cmd.OutOrStdout(), chosen, false, printAsides), confirm(cmd)); err != nil {
				return err
			}
		}
		for _, aside := range chosen {
			if err := c.DiscardAside(cmd.Context(), aside); err != nil {
				return fmt.Errorf("%s: %w", aside.Name, err)
			}
			sayf(cmd.OutOrStdout(), "discarded %s", aside.Name)
		}
		if len(chosen) == 0 {
			sayf(cmd.OutOrStdout(), "there is nothing to discard")
		}
		return nil
	})
}

func scrapCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scrap NAME...",
		Short: "Declare the disks of replaced nodes wiped or destroyed, so that 'purge' stops listing them",
		Args:  arguments(1, math.MaxInt),
	}
	return administer(cmd, func(ctx context.Context, c *client.Client, names []string) (string, error) {
		return "`meterline purge` no longer lists " + strings.Join(names, ", "), c.ScrapNodes(ctx, names...)
	})
}
