package node

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// maxSettingCopy is in bytes, and leaves room for the longest list as JSON.
const maxSettingCopy = 16 << 10

// Erase checks a call that has an EraseRequest, and gives it to its range. It calls done exactly once.
func (n *Node) Erase(now time.Duration, method protocol.Method, request *protocol.EraseRequest, done func(protocol.WriteResult)) {
	if err := checkErase(method, request); err != nil {
		done(protocol.WriteResult{Fault: n.fault(protocol.Invalid, "refuses a request: "+err.Error())})
		return
	}
	n.Seats.Erase(now, request, done)
}

func checkErase(method protocol.Method, request *protocol.EraseRequest) (err error) {
	setting, hasSetting := request.Setting.Get()
	switch onsets, hasOnsets := request.Onsets.Get(); {
	case hasOnsets && len(onsets) != len(request.Spans):
		return errors.New("it does not say of each span when its yield begins")
	case len(request.Spans) == 0 || len(request.Spans) > request.Room(request.Spans):
		return fmt.Errorf("it must have 1 to %d spans", protocol.MaxEraseSpans)
	case request.Method() != method || request.OfTurns() && (request.Retention != nil || request.Mark != nil) ||
		request.OfFences() && method != protocol.MethodRaiseEra && method != protocol.MethodCloseListing || request.Yield != nil && (request.Rule != nil || request.Resurvey):
		return errors.New("it is not of the kind that the call names")
	case hasSetting && (method != protocol.MethodCopySetting || len(setting.Name)+len(setting.Value) > maxSettingCopy):
		return errors.New("it has a setting that is too long, or is no call for one")
	case request.Retention != nil && request.Retention.Period < 0:
		return errors.New("the retention is negative")
	case request.Mark != nil && (request.Mark.Run == 0 || !request.Mark.Step.Known()):
		return errors.New("it is no step of a restore")
	case len(request.Channels) > protocol.MaxEraseChannels:
		return fmt.Errorf("it lists more than %d channels", protocol.MaxEraseChannels)
	case request.OfFences(): // its spans only pick the range
		return nil
	}
	for i, span := range request.Spans {
		if i > 0 && span.Start.Less(request.Spans[i-1].End) {
			return errors.New("the spans overlap, or are out of order")
		}
		records := request.Deletes() && keys.MeterRecords.Covers(span)
		if span.Empty() || !pointSpace.Covers(span) && !records && (method != protocol.MethodMark && method != protocol.MethodJoin || !directorySpace.Covers(span)) {
			return errors.New("a span is empty, or reaches beyond the points")
		}
		if request.Yield != nil && !keys.OneMeter(span) || request.Drop && !keys.EmptyFeeder.Covers(span) {
			return errors.New("a span reaches beyond its meter, or beyond the empty feeder")
		}
	}
	for _, channel := range request.Channels {
		err = cmp.Or(err, keys.CheckName("channel", keys.Exchanged(channel), keys.MaxChannelLength))
	}
	return err
}
