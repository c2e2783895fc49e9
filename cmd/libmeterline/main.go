// Command libmeterline is the Go client as a shared library, for the package in python/. Its functions are no public interface.
//
// The caller chooses the ids of connections and streams, so that it can close one whose opening was interrupted.
// Requests and failures are JSON. What a function returns is freed with meterline_free.
package main

/*
#include <stdint.h>
#include <stdlib.h>

typedef struct {
	int64_t rows;
	// For each dictionary, names has its count and the size of its text, so many offsets and one more, and then the text.
	// The numbers have 32 bits, and the text begins and ends at a multiple of 8.
	int64_t size;
	void *names;
	// ending is set in the last batch.
	char *ending;
} meterline_batch;
*/
import "C"

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"meterline/client"
	"meterline/internal/app/library"
	"meterline/internal/base/gcpace"
	"meterline/internal/dataio/export"
)

func main() {}

var (
	connections, streams sync.Map
	paceCollector        = sync.OnceFunc(func() { go gcpace.Run(context.Background()) })
)

func toJSON(value any) *C.char {
	text, _ := json.Marshal(value) // cannot fail: all fields are plain
	return C.CString(string(text))
}

// with decodes a request for do, and returns the failure, or nil.
func with[T any](text *C.char, do func(*T) error) *C.char {
	request := new(T)
	err := json.Unmarshal([]byte(C.GoString(text)), request)
	if err != nil {
		err = fmt.Errorf("%w: %w", client.ErrInvalid, err)
	} else if err = do(request); err == nil {
		return nil
	}
	return toJSON(library.FailureOf(err))
}

//export meterline_free
func meterline_free(memory unsafe.Pointer) { C.free(memory) }

//export meterline_connect
func meterline_connect(id C.int64_t, config *C.char) *C.char {
	paceCollector()
	return with(config, func(config *library.Config) error {
		c, err := library.Connect(*config)
		if err == nil {
			connections.Store(id, c)
		}
		return err
	})
}

//export meterline_disconnect
func meterline_disconnect(id C.int64_t) {
	if c, open := connections.LoadAndDelete(id); open {
		c.(*client.Client).Close()
	}
}

//export meterline_check
func meterline_check(request *C.char) *C.char { return with(request, (*library.Request).Check) }

//export meterline_schema
func meterline_schema(request *C.char, message *unsafe.Pointer, size *C.int64_t) *C.char {
	return with(request, func(request *library.Request) error {
		schema, err := request.Schema()
		if err == nil {
			*message, *size = C.CBytes(schema), C.int64_t(len(schema))
		}
		return err
	})
}

//export meterline_start
func meterline_start(connection, id C.int64_t, request *C.char) *C.char {
	return with(request, func(request *library.Request) error {
		c, open := connections.Load(connection)
		if !open {
			return client.ErrClosed
		}
		s, err := library.Start(c.(*client.Client), request)
		if err == nil {
			streams.Store(id, s)
		}
		return err
	})
}

// meterline_next reports whether a batch has come in time. It first lends the columns, if there are any, each with room for so many rows. Those of indexes come first.
//
//export meterline_next
func meterline_next(id C.int64_t, columns *unsafe.Pointer, count, indexes, rows, milliseconds C.int64_t, out *C.meterline_batch) C.int {
	found, open := streams.Load(id)
	if !open {
		*out = C.meterline_batch{ending: toJSON(library.Ending{Failure: library.FailureOf(client.ErrClosed)})}
		return 1
	}
	s := found.(*library.Stream)
	if count > 0 {
		s.Lend(roomOf(unsafe.Slice(columns, count), int(indexes), int(rows)))
	}
	batch, ending := s.Await(time.Duration(milliseconds) * time.Millisecond)
	if batch == nil {
		return 0
	}
	if *out = describe(batch); ending != nil {
		out.ending = toJSON(ending)
	}
	return 1
}

//export meterline_close
func meterline_close(id C.int64_t) {
	if s, open := streams.Load(id); open {
		s.(*library.Stream).Close()
		streams.Delete(id)
	}
}

func roomOf(columns []unsafe.Pointer, indexes, rows int) (room export.Room) {
	for i, column := range columns {
		if i < indexes {
			room.Indexes = append(room.Indexes, unsafe.Slice((*int32)(column), rows))
		} else {
			room.Numbers = append(room.Numbers, unsafe.Slice((*uint64)(column), rows))
		}
	}
	return room
}

func describe(batch *export.Batch) C.meterline_batch {
	out := C.meterline_batch{rows: C.int64_t(batch.Rows)}
	var data []byte
	pad := func() { data = append(data, make([]byte, -len(data)&7)...) }
	for _, names := range batch.Names {
		start, end := len(data), 0
		data = append(binary.NativeEndian.AppendUint32(data, uint32(len(names))), make([]byte, 8)...)
		for _, name := range names {
			end += len(name)
			data = binary.NativeEndian.AppendUint32(data, uint32(end))
		}
		pad()
		for _, name := range names {
			data = append(data, name...)
		}
		pad()
		binary.NativeEndian.PutUint32(data[start+4:], uint32(end))
	}
	out.names, out.size = C.CBytes(data), C.int64_t(len(data))
	return out
}
