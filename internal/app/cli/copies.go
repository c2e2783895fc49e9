package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/storage/vfs"
)

const copiedDirUsage = "a copied data `folder`: a node's, or that of meterline up"

func movedCommand() *cobra.Command {
	var dir string
	var old, current bool
	cmd := &cobra.Command{
		Use:   "moved --dir DIR {--current | --old}",
		Short: "Say that a copied folder takes the place of its original",
		Long: `A copied or restored folder counts as a lost disk until its peers clear it, which they can for two of a range's five.
For more, run this on each while its node is stopped. The original must never be started again.

With --current you say that the copy has all that the node ever acknowledged: it was made after the node last ran.
If that is not so, acknowledged writes can be missing with no mark.`,
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if old == current {
				return errors.New("give --current if the copy was made after its node last ran, or --old if it is an earlier backup or you are not sure")
			}
			return changeFolders(cmd.OutOrStdout(), dir, func(disk vfs.FS) (string, error) {
				if old {
					return "takes the place of its original, as an old disk; start its node, and see `meterline status`", node.Moved(disk, true)
				}
				return "takes the place of its original", node.Moved(disk, false)
			})
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", copiedDirUsage)
	cmd.Flags().BoolVar(&current, "current", false, "the copy was made after the node last ran, so it has all that the node acknowledged")
	cmd.Flags().BoolVar(&old, "old", false, "the node ran after the copy was made, so it still counts as a lost disk, but a loss can be accepted with it")
	_ = cmd.MarkFlagRequired("dir") // the flag exists
	return cmd
}

func separateCommand() *cobra.Command {
	var dir, label string
	cmd := &cobra.Command{
		Use:   "separate --dir DIR --as LABEL",
		Short: "Make a copy of a cluster's folders a cluster of its own",
		Long: `Give a copied folder a new cluster id, so that the copy can run beside its original, as in a restore drill.
Run it on every folder of the copy, with the same label, while their nodes are stopped. The data stays as it is.`,
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if label == "" {
				return errors.New("--as needs a label, such as drill-2027-01")
			}
			return changeFolders(cmd.OutOrStdout(), dir, func(disk vfs.FS) (string, error) {
				id, changed, err := node.Separate(disk, label)
				if !changed {
					return fmt.Sprintf("was already separated as %q, into cluster %s; to separate it from that one, give another label", label, id), err
				}
				return "now belongs to cluster " + id, err
			})
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", copiedDirUsage)
	cmd.Flags().StringVar(&label, "as", "", "any `label`, the same for every folder of the copy")
	_ = cmd.MarkFlagRequired("dir") // the flag exists
	return cmd
}

// localNodes returns the folders of the nodes that `meterline up` has joined in dir.
func localNodes(dir string) (folders []string) {
	found, _ := fs.Glob(os.DirFS(dir), "node*/identity.json") // the pattern is sound
	for _, name := range found {
		folders = append(folders, filepath.Join(dir, filepath.Dir(name)))
	}
	return folders
}

// changeFolders changes a node's folder, or each in that of `meterline up`, and prints the outcomes.
func changeFolders(out io.Writer, dir string, change func(vfs.FS) (outcome string, err error)) error {
	folders := localNodes(dir)
	if len(folders) == 0 {
		folders = []string{dir}
	}
	for _, folder := range folders {
		err := withFolder(folder, func(disk vfs.FS) error {
			outcome, err := change(disk)
			if err == nil {
				err = giveToOwner(folder)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", folder, err)
			}
			sayf(out, "%s %s", folder, outcome)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func withFolder(dir string, use func(vfs.FS) error) error {
	if _, err := os.Stat(dir); err != nil {
		return err // opening would make the folder
	}
	disk, err := vfs.OpenDir(dir)
	if err != nil {
		return err
	}
	defer disk.Close()
	return use(disk)
}

// checkNotCopied fails if `meterline up` has more copied folders in dir than their peers can clear.
func checkNotCopied(dir string) error {
	copies := 0
	for _, folder := range localNodes(dir) {
		// The folder's node will say what else is wrong with it.
		_ = withFolder(folder, func(disk vfs.FS) error {
			copied, err := node.IsCopy(disk)
			if copied {
				copies++
			}
			return err
		})
	}
	if copies < cluster.Quorum {
		return nil
	}
	return fmt.Errorf(`%[1]s was copied or restored, so its nodes would serve nobody; say which it is, and run this again:
  meterline node moved --dir %[1]q --current     if it takes the place of its original, which has not run since
  meterline node separate --dir %[1]q --as copy  if the original is still in use`, dir)
}

// giveToOwner hands files to the folder's owner, whose node could not read what root has made.
func giveToOwner(dir string) error {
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
	for _, pattern := range node.IdentityFiles() {
		names, _ := fs.Glob(root.FS(), pattern) // the patterns are sound
		for _, name := range names {
			if err := root.Lchown(name, int(owner.Uid), int(owner.Gid)); err != nil {
				return err
			}
		}
	}
	return nil
}
