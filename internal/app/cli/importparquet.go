package cli

import (
	"bytes"
	"errors"
	"io"

	"meterline/internal/base/scratch"
	"meterline/internal/dataio/csvimport"
)

// parquetStart is enough of a file to tell Parquet by.
const parquetStart = 5

// readPoints reads CSV or Parquet, and for Parquet first calls found. A pipe of that is copied, as its layout comes last.
func readPoints(in io.Reader, o csvimport.Options, found func(), sink csvimport.Sink) (csvimport.Report, error) {
	start := make([]byte, parquetStart)
	if file, ok := in.(interface {
		io.ReaderAt
		io.Seeker
	}); ok {
		if at, err := file.Seek(0, io.SeekCurrent); err == nil {
			if n, _ := file.ReadAt(start, at); !csvimport.IsParquet(start[:n]) {
				return csvimport.Read(in, o, sink)
			}
			end, err := file.Seek(0, io.SeekEnd)
			if _, back := file.Seek(0, io.SeekStart); err != nil || back != nil {
				return csvimport.Report{}, errors.Join(err, back)
			}
			found()
			return csvimport.ReadParquet(io.NewSectionReader(file, at, end-at), end-at, o, sink)
		}
	}
	n, err := io.ReadFull(in, start)
	if err == nil {
		in = io.MultiReader(bytes.NewReader(start), in)
	} else if in = bytes.NewReader(start[:n]); err != io.EOF && err != io.ErrUnexpectedEOF { //nolint:errorlint // ReadFull returns them as they are
		return csvimport.Report{}, err
	}
	if !csvimport.IsParquet(start[:n]) {
		return csvimport.Read(in, o, sink)
	}
	file, err := scratch.File()
	if err != nil {
		return csvimport.Report{}, err
	}
	defer scratch.Discard(file)
	size, err := io.Copy(file, in)
	if err != nil {
		return csvimport.Report{}, err
	}
	found()
	return csvimport.ReadParquet(file, size, o, sink)
}
