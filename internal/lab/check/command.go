package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meterline/internal/lab/check/history"
	"meterline/internal/lab/check/record"
	"meterline/internal/lab/check/testbed"
)

// Command returns `meterlab check` and its subcommands.
func Command() *cobra.Command {
	var (
		run                     localRun
		splitBytes, repairAfter string
	)
	possible, impossible := testbed.Faults()
	cmd := &cobra.Command{
		Use:   "check [flags] [-- node flags]",
		Short: "Check the promises on real processes, under load and faults",
		Long: `Start a cluster, record what clients send and get back while it suffers faults, and check the record.
Partitions and full disks need Linux, ip, nft and nsenter, and root or user namespaces. Otherwise they are skipped.

Faults: ` + strings.Join(append(possible, impossible...), " "),
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unknown command %q", args[0])
			}
			if !testbed.Sandboxed() {
				inner, err := testbed.Sandbox(cmd.Context(), os.Args[1:]...)
				if err == nil {
					inner.Stdout, inner.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
					return inner.Run()
				}
				cmd.PrintErrln("running on loopback:", err)
			}
			run.cluster.Args = append([]string{"--split-bytes", splitBytes, "--repair-after", repairAfter}, args...)
			return runLocally(cmd, run)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&run.cluster.Binary, "binary", "", "the meterline program (default: build it)")
	flags.StringVar(&run.cluster.Next, "next-binary", "", "the program that the fault "+testbed.Upgrade+" goes to, which must be of this one's release")
	flags.StringVar(&run.cluster.Dir, "dir", "", "an empty folder for the nodes, their logs and the record (default: a temporary one, kept on failure)")
	flags.IntVar(&run.cluster.Nodes, "nodes", 9, "how many nodes")
	flags.StringSliceVar(&run.faults, "faults", nil, "these faults in this order (default: all, shuffled)")
	flags.IntVar(&run.rounds, "rounds", 1, "how often to go through the faults")
	flags.BoolVar(&run.cluster.Init.SkipDirectory, "skip-directory", false, "found the cluster with that flag; the rule no-service makes no allowance for it")
	flags.BoolVar(&run.cluster.Gateway, "gateway", false, "also call through a gateway, which dies when all nodes crash")
	flags.StringVar(&splitBytes, "split-bytes", "256KiB", "the size at which a range splits")
	flags.StringVar(&repairAfter, "repair-after", "10s", "the silence after which a node's seats move")
	addLoadFlags(cmd, &run.load)
	cmd.MarkFlagsMutuallyExclusive("gateway", "next-binary")
	cmd.MarkFlagsMutuallyExclusive("billing", "next-binary")
	cmd.AddCommand(recordCommand(), verifyCommand(), showCommand())
	return cmd
}

func runLocally(cmd *cobra.Command, run localRun) (err error) {
	temporary := run.cluster.Dir == ""
	if temporary {
		run.cluster.Dir, err = os.MkdirTemp("", "meterlab-check-")
	} else if run.cluster.Dir, err = filepath.Abs(run.cluster.Dir); err == nil {
		err = os.MkdirAll(run.cluster.Dir, 0o755)
	}
	if err != nil {
		return err
	}
	cmd.PrintErrf("seed %d, in %s\n", run.load.Seed, run.cluster.Dir)
	if err := run.record(cmd.Context(), cmd.ErrOrStderr()); err != nil {
		return err
	}
	if err := errors.Join(judge(run.historyDir(), cmd.OutOrStdout()), cmd.Context().Err()); err != nil || !temporary {
		return err
	}
	return os.RemoveAll(run.cluster.Dir)
}

func addLoadFlags(cmd *cobra.Command, load *record.Config) {
	cmd.Flags().Uint64Var(&load.Seed, "seed", 1, "draws the calls and the faults; timing still varies")
	cmd.Flags().IntVar(&load.WritesPerSecond, "writes", 200, "write calls a second, of about 35 points each")
	cmd.Flags().IntVar(&load.ReadsPerSecond, "reads", 400, "queries a second")
	cmd.Flags().BoolVar(&load.Erase, "erase", false, "also delete points, and turn a retention on and off")
	cmd.Flags().StringVar((*string)(&load.Billing), "billing", "", "in place of the usual load, ask for bills while meters are switched and exchanged; its ids are unique or undeclared")
}

func recordCommand() *cobra.Command {
	var (
		load     record.Config
		duration time.Duration
	)
	cmd := &cobra.Command{
		Use:   "record DIR --addr HOST:PORT,...",
		Short: "Record load on a cluster that runs elsewhere and holds no points yet",
		Long: `Record load until the time is up or the first signal comes, then read everything back.
List the faults that you caused in DIR/` + history.FaultsFile + `, and run verify.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return recordWhile(args[0], load, func(*history.Writer, *record.Recorder) {
				select {
				case <-cmd.Context().Done():
				case <-time.After(duration):
				}
			})
		},
	}
	cmd.Flags().StringSliceVar(&load.Addrs, "addr", nil, "every node, by the address that it advertises")
	cmd.Flags().StringVar(&load.Credentials, "credentials", "", "the admin folder made by 'meterline credentials'")
	cmd.Flags().DurationVar(&duration, "duration", time.Hour, "how long to record")
	cmd.Flags().StringVar(&load.Prefix, "prefix", "", "begin every id with this text, to share the cluster with a benchmark's data")
	addLoadFlags(cmd, &load)
	return cmd
}

func verifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify DIR",
		Short: "Check a record against the promises",
		Args:  cobra.ExactArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return judge(args[0], cmd.OutOrStdout()) },
	}
}

func showCommand() *cobra.Command {
	var (
		ids             []int64
		meter           string
		failed, layouts bool
		from, to        time.Duration
	)
	cmd := &cobra.Command{
		Use:   "show DIR",
		Short: "Print calls of a record as JSON, one a line",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			h, err := history.Open(args[0])
			if err != nil {
				return err
			}
			out := json.NewEncoder(cmd.OutOrStdout())
			var outErr error
			show := func(wanted bool, start, end time.Duration, item any) {
				if wanted && outErr == nil && end >= from && (to == 0 || start < to) {
					outErr = out.Encode(item)
				}
			}
			if layouts {
				for _, l := range h.Layouts {
					show(true, l.Start, l.End, l)
				}
				return outErr
			}
			matches := func(c history.Call, runs []history.Run) bool {
				return (len(ids) == 0 || slices.Contains(ids, c.ID)) && (!failed || c.Error != "" && !c.Hasty) &&
					(meter == "" || slices.ContainsFunc(runs, func(r history.Run) bool { return r.Meter == meter }))
			}
			for _, e := range h.Erasures {
				show(matches(e.Call, nil) || len(ids) == 0 && !failed && slices.Contains(e.Query.Meters, meter), e.Start, e.End, e)
			}
			for _, e := range h.Exchanges {
				show(matches(e.Call, []history.Run{{Series: e.Series}}), e.Start, e.End, e)
			}
			err = errors.Join(
				h.Writes(func(w *history.Write) { show(matches(w.Call, w.Runs), w.Start, w.End, w) }),
				h.Reads(func(r *history.Read) { show(matches(r.Call, r.Runs), r.Start, r.End, r) }))
			return errors.Join(err, outErr)
		},
	}
	cmd.Flags().Int64SliceVar(&ids, "call", nil, "only these calls")
	cmd.Flags().StringVar(&meter, "meter", "", "only calls with points of this meter")
	cmd.Flags().BoolVar(&failed, "failed", false, "only calls that failed with time to spare")
	cmd.Flags().BoolVar(&layouts, "layouts", false, "listings of the ranges, in place of calls")
	cmd.Flags().DurationVar(&from, "from", 0, "only from this far into the record")
	cmd.Flags().DurationVar(&to, "to", 0, "only up to this far into the record")
	return cmd
}
