package csvimport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// chunkReader reads one column of a row group.
type chunkReader struct {
	nextPage func() (parquet.ValueReader, error)
	page     parquet.ValueReader
	closer   io.Closer
}

// openChunk leaves a chunk to the library, unless it is of a kind that the library misreads.
func (f *parquetFile) openChunk(group int, c *parquetColumn) chunkReader {
	chunk := &f.Metadata().RowGroups[group].Columns[c.leaf].MetaData
	if c.stored == parquet.Int96 || c.stored == parquet.Int32 && slices.Contains(chunk.Encoding, format.DeltaBinaryPacked) {
		start := chunk.DataPageOffset
		if chunk.DictionaryPageOffset != 0 {
			start = chunk.DictionaryPageOffset
		}
		in := bufio.NewReader(io.NewSectionReader(f.in, start, chunk.TotalCompressedSize))
		return chunkReader{nextPage: (&oddPages{column: c, in: in, codec: parquet.LookupCompressionCodec(chunk.Codec)}).next}
	}
	pages := f.RowGroups()[group].ColumnChunks()[c.leaf].Pages()
	var spent parquet.Page
	return chunkReader{closer: pages, nextPage: func() (parquet.ValueReader, error) {
		parquet.Release(spent)
		page, err := pages.ReadPage()
		if spent = nil; err != nil {
			return nil, err
		}
		// Cells of bytes point into their page or its dictionary, so that is never given back for use again.
		if c.stored != parquet.ByteArray && c.stored != parquet.FixedLenByteArray {
			spent = page
		}
		return page.Values(), nil
	}}
}

func (r *chunkReader) read(cells []parquet.Value) (err error) {
	for len(cells) > 0 {
		if r.page == nil {
			if r.page, err = r.nextPage(); errors.Is(err, io.EOF) {
				return errors.New("it has too few rows")
			} else if err != nil {
				return err
			}
		}
		n, err := r.page.ReadValues(cells)
		if cells = cells[n:]; errors.Is(err, io.EOF) || n == 0 && err == nil {
			r.page = nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *chunkReader) close() {
	if r.closer != nil {
		_ = r.closer.Close() // Nothing was written.
	}
	*r = chunkReader{}
}

// oddPages decodes two kinds of page that real writers make. DuckDB gives 32-bit numbers deltas of 33 bits, which the library
// turns into other values with no error. And fastparquet pads a page of INT96, which the library refuses.
type oddPages struct {
	column     *parquetColumn
	in         *bufio.Reader
	codec      compress.Codec
	dictionary []parquet.Value
}

var errPageTooShort = errors.New("a page has less than its header says")

func (p *oddPages) next() (parquet.ValueReader, error) {
	for {
		header, body, err := p.readPage()
		if err != nil {
			return nil, err
		}
		switch header.Type {
		case format.DictionaryPage:
			if body, err = p.codec.Decode(nil, body); err == nil {
				p.dictionary, err = p.decode(format.Plain, int(header.DictionaryPageHeader.V.NumValues), body)
			}
			if err != nil {
				return nil, err
			}
		case format.DataPage:
			return p.openV1(&header.DataPageHeader.V, body)
		case format.DataPageV2:
			return p.openV2(&header.DataPageHeaderV2.V, body)
		default:
			return nil, fmt.Errorf("a page is of the type %s", header.Type)
		}
	}
}

func (p *oddPages) readPage() (header format.PageHeader, body []byte, err error) {
	if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(p.in)).Decode(&header); err != nil {
		return header, nil, err
	}
	switch body, err = io.ReadAll(io.LimitReader(p.in, int64(header.CompressedPageSize))); {
	case err != nil:
	case len(body) != int(header.CompressedPageSize):
		err = errPageTooShort
	case header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(body):
		err = errors.New("a page's checksum is wrong")
	}
	return header, body, err
}

func (p *oddPages) openV1(header *format.DataPageHeader, body []byte) (parquet.ValueReader, error) {
	body, err := p.codec.Decode(nil, body)
	switch {
	case err != nil:
		return nil, err
	case !p.column.optional:
		return p.open(header.Encoding, int(header.NumValues), nil, body)
	case header.DefinitionLevelEncoding != format.RLE:
		return nil, fmt.Errorf("its nulls have the encoding %s", header.DefinitionLevelEncoding)
	case len(body) < 4 || int64(binary.LittleEndian.Uint32(body)) > int64(len(body)-4):
		return nil, errPageTooShort
	}
	end := 4 + int(binary.LittleEndian.Uint32(body))
	return p.open(header.Encoding, int(header.NumValues), body[4:end], body[end:])
}

func (p *oddPages) openV2(header *format.DataPageHeaderV2, body []byte) (_ parquet.ValueReader, err error) {
	start := int(header.RepetitionLevelsByteLength)
	end := start + int(header.DefinitionLevelsByteLength)
	if start < 0 || end < start || end > len(body) {
		return nil, errPageTooShort
	}
	values := body[end:]
	if len(values) > 0 && (header.IsCompressed.V || !header.IsCompressed.Valid) {
		if values, err = p.codec.Decode(nil, values); err != nil {
			return nil, err
		}
	}
	return p.open(header.Encoding, int(header.NumValues), body[start:end], values)
}

// open takes the levels that say which of a page's cells are null, and the values of the others.
func (p *oddPages) open(encoding format.Encoding, cells int, levels, values []byte) (_ parquet.ValueReader, err error) {
	page := new(decodedPage)
	if !p.column.optional {
		page.values, err = p.decode(encoding, cells, values)
		return page, err
	}
	if page.levels, err = (&rle.Encoding{BitWidth: 1}).DecodeLevels(nil, levels); err != nil {
		return nil, err
	} else if cells < 0 || len(page.levels) < cells {
		return nil, errPageTooShort
	}
	page.levels = page.levels[:cells]
	for _, level := range page.levels {
		if level == 0 {
			cells--
		}
	}
	page.values, err = p.decode(encoding, cells, values)
	return page, err
}

func (p *oddPages) decode(encoding format.Encoding, count int, data []byte) (values []parquet.Value, err error) {
	word := func(at int) uint32 { return binary.LittleEndian.Uint32(data[4*at:]) }
	switch isTime := p.column.stored == parquet.Int96; {
	case count == 0:
	case encoding == format.Plain && isTime:
		for i := range min(count, len(data)/12) {
			values = append(values, parquet.Int96Value(deprecated.Int96{word(3 * i), word(3*i + 1), word(3*i + 2)}))
		}
	case encoding == format.Plain:
		for i := range min(count, len(data)/4) {
			values = append(values, parquet.Int32Value(int32(word(i))))
		}
	case encoding == format.DeltaBinaryPacked && !isTime:
		// Sums of 64 bits have the right low half, whether or not the writer let its deltas wrap.
		var sums []int64
		sums, err = parquet.DeltaBinaryPacked.DecodeInt64(nil, data)
		for _, sum := range sums {
			values = append(values, parquet.Int32Value(int32(sum)))
		}
	case encoding == format.RLEDictionary || encoding == format.PlainDictionary: //nolint:staticcheck // old writers use it
		var places []int32
		places, err = parquet.RLEDictionary.DecodeInt32(nil, data)
		for _, at := range places[:max(min(count, len(places)), 0)] {
			if at < 0 || int(at) >= len(p.dictionary) {
				return nil, errors.New("a cell is not in its dictionary")
			}
			values = append(values, p.dictionary[at])
		}
	default:
		err = fmt.Errorf("a page has the encoding %s", encoding)
	}
	if err == nil && len(values) != count {
		err = fmt.Errorf("a page has %d values, and its header says %d", len(values), count)
	}
	return values, err
}

// decodedPage is what is left of one. It has no levels if its column has no nulls.
type decodedPage struct {
	levels []byte
	values []parquet.Value
}

func (p *decodedPage) ReadValues(cells []parquet.Value) (n int, _ error) {
	if p.levels == nil {
		n = copy(cells, p.values)
		p.values = p.values[n:]
		return n, nil
	}
	for ; n < len(cells) && n < len(p.levels); n++ {
		if cells[n] = (parquet.Value{}); p.levels[n] != 0 {
			cells[n], p.values = p.values[0], p.values[1:]
		}
	}
	p.levels = p.levels[n:]
	return n, nil
}
