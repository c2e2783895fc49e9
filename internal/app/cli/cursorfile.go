package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"meterline/internal/cluster/changes"
	"meterline/internal/dataio/params"
)

// lockCursor keeps other pulls off a cursor. The lock is a file beside it, since the cursor's own may be absent, and is replaced.
func lockCursor(path string) (unlock func(), err error) {
	if path, err = followLinks(path); err != nil {
		return nil, err
	}
	for {
		lock, err := os.OpenFile(path+".meterline-lock", os.O_RDWR|os.O_CREATE, 0o666)
		if err != nil {
			return nil, err
		}
		if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
			err = errors.New("another pull is using this cursor; try again once it has ended")
		}
		locked, statErr := lock.Stat()
		if err = errors.Join(err, statErr); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", path, err), lock.Close())
		}
		if named, err := os.Stat(lock.Name()); err == nil && os.SameFile(locked, named) {
			return func() { _, _ = os.Remove(lock.Name()), lock.Close() }, nil // one that stays does no harm
		}
		_ = lock.Close() // its last holder has just removed it
	}
}

// readCursor refuses an empty file, since all the points would then pass for the changes, which they are not if any was deleted.
func readCursor(path string) (string, error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err == nil && (!info.Mode().IsRegular() || info.Size() > params.MaxCursorBytes) {
		return "", usagef("--cursor: %s is not a cursor's file", path)
	}
	text, err := os.ReadFile(path)
	cursor := strings.TrimSpace(string(text))
	if err == nil && cursor == "" {
		err = unusableCursor(path, errors.New("the file is empty"))
	}
	return cursor, err
}

func unusableCursor(path string, cause error) error {
	return fmt.Errorf("%s: %w\nTo begin again, empty your copy of the points and remove that file", path, cause)
}

func saveCursor(path, cursor string) error {
	return writeWhole(path, func(out io.Writer) error {
		_, err := fmt.Fprintln(out, cursor)
		return err
	})
}

// saveUnread saves a cursor that calls for the deletions since the given one, and for every point.
func saveUnread(path, text string) error {
	cursor, err := changes.ParseCursor(text)
	if err != nil {
		return err
	}
	for i := range cursor.Marks {
		cursor.Marks[i].Unread = true
	}
	return saveCursor(path, cursor.Text())
}
