package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"meterline/internal/node"
	"meterline/internal/storage/vfs"
)

func separateCommand() *cobra.Command {
	var dir, label string
	cmd := &cobra.Command{
		Use:   "separate --dir DIR --as LABEL",
		Short: "Make a copy of a cluster's folders a cluster of its own",
		Long: `Give a copied folder a new cluster id, so that the copy can run beside its original, as in a restore drill.
Run it on every folder of the copy, with the same label, while their nodes are stopped. The data stays as it is.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if label == "" {
				return errors.New("--as needs a label, such as drill-2027-01")
			}
			if _, err := os.Stat(dir); err != nil {
				return err // opening would make the folder
			}
			disk, err := vfs.OpenDir(dir)
			if err != nil {
				return err
			}
			defer disk.Close()
			id, changed, err := node.Separate(disk, label)
			if err == nil {
				err = giveToOwner(dir, node.IdentityFiles(id))
			}
			if err != nil {
				return fmt.Errorf("separating %s: %w", dir, err)
			}
			outcome := "now belongs to cluster " + id
			if !changed {
				outcome = fmt.Sprintf("was already separated as %q, into cluster %s; to separate it from that one, give another label", label, id)
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), dir, outcome)
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "a copied data `folder`")
	cmd.Flags().StringVar(&label, "as", "", "any `label`, the same for every folder of the copy")
	_ = cmd.MarkFlagRequired("dir") // the flag exists
	return cmd
}

// giveToOwner hands files to the folder's owner, whose node could not read what root has made.
func giveToOwner(dir string, names []string) error {
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, name := range names {
		if err := root.Lchown(name, int(owner.Uid), int(owner.Gid)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
