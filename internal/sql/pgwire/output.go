package pgwire

import (
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/budget"
	"meterline/internal/sql/session"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// Each write of rows wakes two goroutines, so a long answer has longer ones.
const flushBytes, longFlushBytes = 60 << 10, 240 << 10

// output gathers what goes to a client. It implements session.Output.
type output struct {
	socket net.Conn
	data   []byte
	broken error
	// sending, unless nil, gives the outcome of a write that its statement did not wait for.
	sending      chan error
	sendingBytes int
	env          *value.Env

	// The rest describes the rows of the present statement.
	columns []value.Column
	binary  []bool
	copying *session.CopyFormat
	// lead is the header of a binary COPY, which clients expect in one message with what follows it.
	lead []byte
	encoding
}

func (o *output) send(message pgproto3.BackendMessage) {
	if o.broken == nil {
		o.data, o.broken = message.Encode(o.data)
	}
	if len(o.data) >= flushBytes {
		o.flush()
	}
}

func (o *output) flush() {
	if o.awaitSent(); o.broken == nil && len(o.data) > 0 {
		o.broken = o.write(o.data)
	}
	o.reuse(o.data, smallBytes) // the session may be idle from now on
}

func (o *output) awaitSent() {
	if o.sending != nil {
		o.broken, o.sending = <-o.sending, nil
	}
}

// flushRows lets the statement end while its client does not read. The write goes on, so that no message is cut.
func (o *output) flushRows(b *budget.Budget) {
	if o.broken == nil {
		data, sending := o.data, make(chan error, 1)
		o.data, o.sending, o.sendingBytes = nil, sending, cap(data)
		go func() {
			defer close(sending)
			sending <- o.write(data)
		}()
		o.broken = budget.Await(b, sending)
		o.sending = nil
		o.reuse(data, 2*o.pieceBytes())
	}
	if o.broken != nil {
		panic(sqlerr.From(sqlerr.Shutdown, o.broken))
	}
}

// write closes the socket if it fails, since nothing may follow half a message.
func (o *output) write(data []byte) error {
	_ = o.socket.SetWriteDeadline(time.Now().Add(readerPatience)) // on a closed socket the write fails too
	_, err := o.socket.Write(data)
	if err != nil {
		_ = o.socket.Close()
	}
	return err
}

func (o *output) reuse(sent []byte, maxBytes int) {
	if o.data = sent[:0]; cap(sent) > maxBytes {
		o.data = nil
	}
}

func (o *output) sendError(severity string, e *sqlerr.Error) {
	message := strings.ToValidUTF8(strings.ReplaceAll(e.Message, "\x00", ""), "?")
	o.send(&pgproto3.ErrorResponse{Severity: severity, SeverityUnlocalized: severity, Code: string(e.Code), Message: message, Position: int32(e.Position)})
}

func (o *output) describe(columns []value.Column, inBinary []bool) {
	if columns == nil {
		o.send(&pgproto3.NoData{})
		return
	}
	fields := algebra.Map(columns, func(c value.Column) pgproto3.FieldDescription {
		return pgproto3.FieldDescription{Name: []byte(c.Name), DataTypeOID: uint32(c.Type), DataTypeSize: c.Type.Size(), TypeModifier: c.Modifier.Wire()}
	})
	for i, is := range inBinary {
		fields[i].Format = int16(value.OfBool(is).Int)
	}
	o.send(&pgproto3.RowDescription{Fields: fields})
}

func (o *output) BeginCopy(columns []value.Column, format session.CopyFormat) {
	o.columns, o.copying, o.lead = columns, &format, format.AppendHeader(nil, columns)
	code := value.OfBool(format.Binary).Int
	o.send(&pgproto3.CopyOutResponse{OverallFormat: byte(code), ColumnFormatCodes: slices.Repeat([]uint16{uint16(code)}, len(columns))})
	if !format.Binary && o.lead != nil {
		o.send(&pgproto3.CopyData{Data: o.lead})
		o.lead = nil
	}
}

func (o *output) EndCopy() {
	if o.copying.Binary {
		o.send(&pgproto3.CopyData{Data: append(o.lead, 0xff, 0xff)})
	}
	o.send(&pgproto3.CopyDone{})
}
