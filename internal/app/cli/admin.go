package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/base/safetext"
	"meterline/internal/cluster"
	"meterline/internal/wire/auth"
)

// administer makes cmd a request that waits for as long as --timeout allows, and then says what was done.
func administer(cmd *cobra.Command, request func(ctx context.Context, c *client.Client, args []string) (done string, err error)) *cobra.Command {
	return connected(cmd, 0, func(c *client.Client, args []string) error {
		ctx, cancel := withinTimeout(cmd)
		defer cancel()
		done, err := request(ctx, c, args)
		if err == nil {
			sayf(cmd.OutOrStdout(), "%s", done)
		}
		return err
	})
}

func initCommand() *cobra.Command {
	var options client.InitOptions
	var ifNew bool
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found the cluster, once",
		Long: "Found the cluster. It waits for five nodes, and refuses if any of them already belongs to a cluster.\n" +
			"It adds the cluster's id to the write token that lies beside --credentials, so that collectors write to no other.",
		Args: arguments(0, 0),
	}
	cmd.Flags().StringVar(&options.FeederTag, "feeder-tag", "feeder", "the line-protocol `tag` that holds the feeder")
	cmd.Flags().StringVar(&options.MeterTag, "meter-tag", "meter", "the line-protocol `tag` that holds the meter")
	cmd.Flags().BoolVar(&options.SkipDirectory, "skip-directory", false, "make queries by meter cheaper; a moved meter's first write then needs its earlier feeders to be up")
	cmd.Flags().BoolVar(&ifNew, "if-new", false, "succeed, and found nothing, if the nodes already belong to a cluster with the same tags")
	options.Waiting = func(reason string) { sayf(cmd.ErrOrStderr(), "waiting: %s", reason) }
	return administer(cmd, func(ctx context.Context, c *client.Client, _ []string) (string, error) {
		dir, _ := cmd.Flags().GetString("credentials") // the flags exist
		options.SharedCredentials = dir != "" && auth.HaveFounded(dir)
		done, err := "the cluster is founded", c.Init(ctx, options)
		if ifNew && errors.Is(err, client.ErrInvalid) {
			done, err = "the cluster was already founded", checkFounded(ctx, c, options, err)
			if err == nil && options.SharedCredentials {
				return done, nil // and its token was named
			}
		}
		if err != nil {
			return "", err
		}
		if token, _ := cmd.Flags().GetString("token"); dir == "" && token == "" {
			return done, nil
		}
		return done + "\n" + nameWriteToken(ctx, c, dir), nil
	})
}

// checkFounded returns init's refusal, unless the nodes already have a cluster like the one that it would found.
func checkFounded(ctx context.Context, c *client.Client, options client.InitOptions, refusal error) error {
	switch info, err := c.Info(ctx); {
	case err != nil || info.Cluster == "":
		return refusal
	case info.FeederTag != options.FeederTag || info.MeterTag != options.MeterTag:
		return fmt.Errorf("cluster %s is already founded, with --feeder-tag %q and --meter-tag %q", info.Cluster, info.FeederTag, info.MeterTag)
	}
	return nil
}

// nameWriteToken ties the write token to the cluster, or says how to.
func nameWriteToken(ctx context.Context, c *client.Client, credentials string) string {
	info, err := c.Info(ctx)
	path := auth.WriteTokenBeside(credentials)
	if err == nil && (credentials == "" || path == "") {
		err = errors.New("it is not beside these credentials")
	} else if err == nil {
		err = auth.NameCluster(path, info.Cluster)
	}
	if err != nil {
		return fmt.Sprintf("the write token does not name it: %v\ngive this cluster's collectors the token as %s, which no other cluster takes", err, auth.Named("mtl_SECRET", cmp.Or(info.Cluster, "ID")))
	}
	return fmt.Sprintf("%s now names cluster %s, so no other takes it; give it to the collectors", path, info.Cluster)
}

const cutOffWarning = "the lost nodes must be switched off, or run with empty disks. If they are only cut off, they go on serving\n" +
	"whoever reaches them: their answers look whole but are stale, and the writes that they acknowledge are only set aside."

func forgetCommand() *cobra.Command {
	var options client.ForgetOptions
	cmd := &cobra.Command{
		Use:   "forget {NAME... | --missing}",
		Short: "Declare nodes gone for good",
		Long:  "Declare nodes gone for good. Ranges that are waiting to hear from them count them as empty disks.\nIt refuses if a named node answers. A remaining disk that its partners show to be old counts as lost too.\n\nWith --accept-loss: " + cutOffWarning,
		Args: func(_ *cobra.Command, names []string) error {
			if options.Names = names; len(names) == 0 && !options.Missing {
				return errors.New("name a node, or give --missing")
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&options.Missing, "missing", false, "forget every node that has a seat, and answers no one")
	cmd.Flags().BoolVar(&options.AcceptLoss, "accept-loss", false, "restart their ranges from what is left, and mark what may be lost as partial")
	cmd.Flags().BoolVar(&options.DisksAreCurrent, "disks-are-current", false, "say that no remaining disk was rolled back to a snapshot, where too few partners can vouch for that")
	return administer(cmd, func(ctx context.Context, c *client.Client, _ []string) (string, error) {
		if options.AcceptLoss {
			sayf(cmd.ErrOrStderr(), "warning: %s", cutOffWarning)
			printUnavailable(ctx, cmd.OutOrStdout(), c, "may lose points")
		}
		options.OnVouching = func(v client.Vouching) { printVouching(cmd.ErrOrStderr(), v) }
		names, err := c.ForgetNodes(ctx, options)
		if err != nil && options.AcceptLoss && !errors.Is(err, client.ErrInvalid) {
			// The error says only which call failed last, and may have used up the time.
			ctx, cancel := context.WithTimeout(cmd.Context(), diagnosisPatience)
			defer cancel()
			printUnavailable(ctx, cmd.ErrOrStderr(), c, "may need another step first")
		}
		switch {
		case err != nil:
			return "", err
		case options.AcceptLoss:
			losses, err := c.Losses(ctx)
			if err == nil {
				err = show(cmd.OutOrStdout(), losses, false, printLosses)
				warnOfLostDeclarations(ctx, cmd.OutOrStdout(), c)
			}
			return "any loss is accepted, and the meter directory is rebuilt; `meterline status` shows the repair", err
		case len(names) == 0:
			return "no node is missing", nil
		case len(names) == 1:
			return names[0] + " is forgotten; `meterline status` shows the repair", nil
		}
		return strings.Join(names, ", ") + " are forgotten; `meterline status` shows the repair", nil
	})
}

func printVouching(w io.Writer, v client.Vouching) {
	for _, name := range v.Old {
		sayf(w, "refusing the disk of %s: it is older than its partners have seen it, so it counts as lost until it has caught up", name)
	}
	if len(v.Vouched) > 0 {
		sayf(w, "partners vouch for %d of the %d disks that remain", len(v.Vouched), len(v.Vouched)+len(v.Old)+len(v.Unvouched))
	}
	if names := v.Unvouched; len(names) > 0 {
		const most = 10
		if len(names) > most {
			names = append(names[:most:most], fmt.Sprintf("and %d more", len(names)-most))
		}
		sayf(w, "too few partners answer to vouch for %s; those disks are taken to be current, so mark any that was rolled back with `meterline node moved --old`", strings.Join(names, ", "))
	}
}

const diagnosisPatience = 5 * time.Second

// printUnavailable names the ranges that are down, as far as status lists them.
// A cluster that cannot describe itself must still be recoverable, so a failure is passed over.
func printUnavailable(ctx context.Context, out io.Writer, c *client.Client, verdict string) {
	if status, err := c.Status(ctx); err == nil && status.RangesUnavailable > 0 {
		sayf(out, "%s %s:", count(status.RangesUnavailable, "unavailable range"), verdict)
		for _, problem := range status.Problems[:min(status.RangesUnavailable, len(status.Problems))] {
			sayf(out, "  %s", safetext.Line(problem))
		}
	}
}

var clusterID = regexp.MustCompile("^[0-9a-f]{16}(" + cluster.SharedSuffix + ")?$")

func credentialsCommand() *cobra.Command {
	var hosts []string
	var cluster string
	cmd := &cobra.Command{
		Use:     "credentials DIR",
		Short:   "Make a cluster's certificates and tokens",
		Example: "  meterline credentials ./secrets --host meterline.example.com,10.0.0.1",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cluster != "" && !clusterID.MatchString(cluster) {
				return usagef("--cluster: want the 16 hex digits that `meterline status` shows")
			}
			if err := auth.Create(args[0], hosts...); err != nil {
				return err
			}
			forCollectors := "for collectors, once `meterline init` has added the cluster's id to its token"
			if cluster != "" {
				if err := auth.NameCluster(auth.WriteTokenBeside(args[0]), cluster); err != nil {
					return err
				}
				forCollectors = "for collectors of cluster " + cluster
			}
			out := cmd.OutOrStdout()
			sayf(out, "Pass one of these folders as --credentials, and keep them secret:")
			for _, folder := range [][2]string{
				{auth.NodeFolder, "for every node"},
				{auth.GatewayFolder, "for every gateway"},
				{auth.Read.String(), "for analysts"},
				{auth.Write.String(), forCollectors},
				{auth.Admin.String(), "for operators"},
			} {
				sayf(out, "  %-*s  %s", len(args[0])+len("/gateway"), filepath.Join(args[0], folder[0]), folder[1])
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&cluster, "cluster", "", "the `id` of a cluster that is already founded, for the write token to name")
	fromEnvironment(cmd.Flags(), "cluster")
	cmd.Flags().StringSliceVar(&hosts, "host", nil, "`names` and IP addresses by which HTTP clients will reach the nodes and gateways")
	return cmd
}
