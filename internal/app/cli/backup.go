package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meterline/client"
	"meterline/internal/dataio/params"
)

// backupTimeout is how long one part may go on failing.
const backupTimeout = 2 * time.Minute

// storageFlags returns what makes a Storage of a path. The secret has no flag, since other users can see those.
func storageFlags(cmd *cobra.Command) func(path string) client.Storage {
	var s3 client.S3
	flags := cmd.Flags()
	flags.StringVar(&s3.Endpoint, "s3-endpoint", "", "for s3://, the storage's `URL`")
	flags.StringVar(&s3.Region, "s3-region", "", "for s3://, the bucket's `region` (default: the one in an Amazon endpoint's name, or us-east-1)")
	flags.StringVar(&s3.AccessKey, "s3-access-key", "", "for s3://, the access `key`; its secret is read from $METERLINE_S3_SECRET_KEY")
	fromEnvironment(flags, "s3-endpoint", "s3-region", "s3-access-key")
	return func(path string) client.Storage {
		s3.SecretKey, s3.SessionToken = os.Getenv(environmentPrefix+"S3_SECRET_KEY"), os.Getenv(environmentPrefix+"S3_SESSION_TOKEN")
		timeout, _ := flags.GetDuration("timeout") // every such command has it
		return client.Storage{Path: path, S3: s3, Timeout: timeout}
	}
}

// storageTimeoutFlag is for the commands that need no cluster.
func storageTimeoutFlag(cmd *cobra.Command) {
	cmd.Flags().Duration("timeout", backupTimeout, "how long a request to S3 may go on failing")
}

// tellParts adds a line now and then.
func tellParts(cmd *cobra.Command) func(client.BackupProgress) {
	shown := time.Now()
	return func(p client.BackupProgress) {
		if time.Since(shown) > 5*time.Second {
			shown = time.Now()
			sayf(cmd.ErrOrStderr(), "%s: %d of %s done", p.Step, p.Done, count(p.Parts, "part"))
		}
	}
}

// reporter returns what prints the end of a backup, a verification or a restore.
func reporter(cmd *cobra.Command, words func(io.Writer, client.BackupReport)) func(client.BackupReport, error) error {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return func(report client.BackupReport, err error) error {
		if _, partial := errors.AsType[*client.PartialError](err); err != nil && !partial {
			return err
		}
		if report.Relayed {
			sayf(cmd.ErrOrStderr(), "The points passed through this machine, since nodes do not see the folder or may not use it. Shared storage is faster.")
		}
		return cmp.Or(show(cmd.OutOrStdout(), report, *asJSON, words), err)
	}
}

func backupCommand() *cobra.Command {
	var options client.BackupOptions
	cmd := &cobra.Command{
		Use:   "backup DEST",
		Short: "Copy the cluster's points to a folder or to S3, while it runs",
		Long: "Add a backup to those in DEST, which is a folder or s3://BUCKET/PREFIX. It holds every point acknowledged before it began.\n" +
			"Only what has changed is stored. If it is interrupted, run it again.",
		Example: "  meterline backup /mnt/backups --keep 14\n  meterline backup s3://backups/meters --s3-endpoint https://s3.example.com",
		Args:    arguments(1, 1),
	}
	parsed(cmd, &options.Rate, "rate", "each node reads at most this `size` a second (default 8MiB)", params.Bytes)
	cmd.Flags().IntVar(&options.Keep, "keep", 0, "then remove all but this `number` of backups (default all)")
	cmd.Flags().IntVar(&options.ReadBackOneIn, "read-back-one-in", 0, "read back the new files, and in turn only one in this `number` of the others (default all)")
	cmd.Flags().BoolVar(&options.Partial, "partial", false, "go on past keys that are marked as possibly lost, and exit with 3")
	strict(cmd.Flags())
	storage, report := storageFlags(cmd), reporter(cmd, func(out io.Writer, r client.BackupReport) {
		sayf(out, "backup %d is finished: %s in %s, of which %s are new", r.Number, count(int(r.Points), "point"), size(r.Bytes), size(r.Moved))
		if r.ReadBackOneIn > 0 {
			sayf(out, "of the files that it shares with earlier backups, only 1 in %d were read back", r.ReadBackOneIn)
		}
		if r.ReadBackOneIn > 0 && !r.ReadBackSince.IsZero() {
			sayf(out, "damage since %s may be unseen, so the age of backups counts from then", r.ReadBackSince.Format(time.RFC3339))
		}
	})
	cmd.AddCommand(backupListCommand(), verifyCommand(), backupPruneCommand())
	return connected(cmd, backupTimeout, func(c *client.Client, args []string) error {
		if options.Progress = tellParts(cmd); cmd.Flags().Changed("keep") && options.Keep < 1 {
			return usagef("--keep must be 1 or more")
		}
		return report(c.Backup(cmd.Context(), storage(args[0]), options))
	})
}

func backupListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list SOURCE", Short: "List the backups in a folder or in S3", Args: arguments(1, 1)}
	storage, asJSON := storageFlags(cmd), cmd.Flags().Bool("json", false, "print JSON")
	storageTimeoutFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		backups, err := client.ListBackups(cmd.Context(), storage(args[0]))
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), backups, *asJSON, printBackups)
	}
	return cmd
}

func backupPruneCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "prune SOURCE", Short: "Verify the last finished backup and remove older ones, to free a full place", Args: arguments(1, 1)}
	keep := cmd.Flags().Int("keep", 0, "remove all but this `number` of finished backups")
	strict(cmd.Flags())
	storageTimeoutFlag(cmd)
	storage, report := storageFlags(cmd), reporter(cmd, func(out io.Writer, r client.BackupReport) {
		if r.Finished {
			sayf(out, "backup %d is sound, and all but the last %d are removed", r.Number, *keep)
		} else {
			sayf(out, "no backup is finished, and the unfinished ones are removed")
		}
	})
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if *keep < 1 {
			return usagef("--keep must be 1 or more")
		}
		return report(client.PruneBackups(cmd.Context(), storage(args[0]), *keep, tellParts(cmd)))
	}
	return cmd
}

func printBackups(out io.Writer, backups []client.Backup) {
	sayf(out, "NUMBER\tBEGAN\tPOINTS\tSIZE\tSTATE")
	for _, b := range backups {
		switch began := b.Began.Format(time.RFC3339); {
		case b.Damage != "":
			sayf(out, "%d\t\t\t\t%s", b.Number, b.Damage)
		case !b.Finished:
			sayf(out, "%d\t%s\t\t\tunfinished", b.Number, began)
		case len(b.Missing) > 0:
			sayf(out, "%d\t%s\t%d\t%s\tpartial", b.Number, began, b.Points, size(b.Bytes))
		case b.ReadBackOneIn > 0:
			sayf(out, "%d\t%s\t%d\t%s\tfinished, with 1 in %d older files read back", b.Number, began, b.Points, size(b.Bytes), b.ReadBackOneIn)
		default:
			sayf(out, "%d\t%s\t%d\t%s\tfinished", b.Number, began, b.Points, size(b.Bytes))
		}
	}
}

func chooseFlags(cmd *cobra.Command, options *client.VerifyOptions) {
	cmd.Flags().IntVar(&options.Number, "number", 0, "the backup's `number` (default the newest)")
	parsed(cmd, &options.Feeders, "feeder", "only these feeder `ids` and inclusive spans, as in 9,14..20", params.Feeders)
	parsed(cmd, &options.Rate, "rate", "each node fetches at most this `size` a second (default no bound)", params.Bytes)
	strict(cmd.Flags())
}

func verifyCommand() *cobra.Command {
	var options client.VerifyOptions
	cmd := &cobra.Command{Use: "verify SOURCE", Short: "Read and check every file of a backup, with no cluster", Args: arguments(1, 1)}
	chooseFlags(cmd, &options)
	onNodes := cmd.Flags().Bool("on-nodes", false, "have a cluster's nodes share the work")
	storage, report := storageFlags(cmd), reporter(cmd, func(out io.Writer, r client.BackupReport) {
		sayf(out, "backup %d of %s is sound: %s", r.Number, r.Began.Format(time.RFC3339), count(int(r.Points), "point"))
	})
	return connected(cmd, backupTimeout, func(c *client.Client, args []string) error {
		verify := client.VerifyBackup
		if options.Progress = tellParts(cmd); *onNodes {
			verify = c.VerifyBackup
		}
		return report(verify(cmd.Context(), storage(args[0]), options))
	})
}

func restoreCommand() *cobra.Command {
	var options client.RestoreOptions
	cmd := &cobra.Command{
		Use:     "restore SOURCE",
		Short:   "Write a backup's points into a running, newly founded cluster",
		Long:    "Verify a backup, and write its points and settings into the cluster. If it is interrupted, run it again.",
		Example: "  meterline restore /mnt/backups\n  meterline restore /mnt/backups --number 12 --feeder 14..20",
		Args:    arguments(1, 1),
	}
	chooseFlags(cmd, &options.VerifyOptions)
	cmd.Flags().BoolVar(&options.Overwrite, "overwrite", false, "restore into feeders that have points, and replace the values of equal keys")
	cmd.Flags().BoolVar(&options.Partial, "partial", false, "accept a partial backup, and exit with 3")
	storage, report := storageFlags(cmd), reporter(cmd, func(out io.Writer, r client.BackupReport) {
		sayf(out, "backup %d of %s is restored: %s", r.Number, r.Began.Format(time.RFC3339), count(int(r.Points), "point"))
		if r.Expired > 0 {
			sayf(out, "left out, as past the retention: %s", count(int(r.Expired), "point"))
		}
	})
	return connected(cmd, backupTimeout, func(c *client.Client, args []string) error {
		options.Progress = tellParts(cmd)
		ctx, stop := untilSignalOrHangUp(cmd.Context())
		defer stop()
		defer context.AfterFunc(ctx, func() { sayf(cmd.ErrOrStderr(), "stopping; wait for that, or all writes may stay held") })()
		return report(c.Restore(ctx, storage(args[0]), options))
	})
}
