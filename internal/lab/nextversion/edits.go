package nextversion

import (
	"fmt"

	"meterline/internal/base/format"
)

// Version is the one that the test build adds.
const Version = format.Latest + 1

// A node of the test build logs each of these when it first meets what it names.
const (
	SawEntry         = "the test build has applied a new entry"
	SawWriteField    = "the test build has applied a write with a new field"
	SawEnvelopeField = "the test build has had an envelope with a new field"
	SawCallField     = "the test build has had a call with a new field"
)

// edit replaces the one place where a file has some text. In the new text, OLD stands for that, and NEXT for Version.
// With no old text it adds to the end of the file, which need not exist.
type edit struct{ file, old, new string }

const (
	field     = "OLD\nTrial format.Field[format.VNEXT, Trial]\n"
	fieldType = "type Trial uint32\n"
	rangeDir  = "node/replica/rangestate/"
)

func saw(what string) string { return fmt.Sprintf("format.Saw(%q)", what) }

// The edits never ask what the cluster's version is. They try each new thing at every turn, and only the gates hold it back.
var edits = []edit{
	{"base/format/version.go", fmt.Sprint("Latest Version = ", format.Latest), "Latest Version = NEXT"},
	{"base/format/trial.go", "", `package format
		type VNEXT struct{}
		func (VNEXT) Version() Version { return NEXT }
		var seen sync.Map
		func Saw(what string) {
			if _, before := seen.LoadOrStore(what, true); !before {
				fmt.Fprintln(os.Stderr, what)
			}
		}`},

	// A new entry, which every leader proposes each second, and which adds to a new field of the range's state.
	{rangeDir + "command.go", "\n\tendOfActions\n", "\n// Try adds to the state's Trial. Since version NEXT.\nTry\nOLD"},
	{rangeDir + "command.go", "= map[Action]format.Version{", "OLD Try: NEXT,"},
	{rangeDir + "command.go", "type Change struct {", field},
	{rangeDir + "command.go", "", fieldType},
	{rangeDir + "state.go", "type State struct {", field},
	{rangeDir + "apply.go", "\tcase SetVersion:", `case Try:
		step, _ := c.Trial.Get()
		sum, _ := s.Trial.Get()
		if err := s.Trial.Set(s, sum+step); err != nil || step == 0 {
			panic(fmt.Sprint("a Try of ", step, ": ", err))
		}
		OLD`},
	{"node/replica/version.go", "func (s *seat) logVersion(v format.Version) {", `OLD
		if s.host.now-s.leader.changeAt > time.Second {
			try := rangestate.Change{Action: rangestate.Try}
			_ = try.Trial.Set(s.state, 7)
			defer s.propose(&try)
		}`},

	// A new field in every write of the log.
	{rangeDir + "command.go", "type Write struct {", field},
	{"node/replica/write.go", "if s.raft.Propose(command.Encode())", `for i := range command.Writes {
			_ = command.Writes[i].Trial.Set(s.state, 7)
		}
		OLD`},
	{"node/replica/apply.go", "s.host.RaiseVersion(s.state.Version())", `OLD
		if !s.state.Trial.IsZero() {` + saw(SawEntry) + `}
		if len(command.Writes) > 0 && !command.Writes[0].Trial.IsZero() {` + saw(SawWriteField) + `}`},

	// One in every envelope.
	{"node/envelope.go", "type Envelope struct {", field},
	{"node/envelope.go", "", fieldType},
	{"node/post.go", "type post struct {", "func (p *post) Version() format.Version { return p.version }\nOLD"},
	{"node/post.go", "p.packets = append(p.packets,", "_ = next.envelope.Trial.Set(p, 7)\nOLD"},
	{"node/version.go", "func (n *Node) canDealWith(e *Envelope) bool {", "OLD\nif !e.Trial.IsZero() {" + saw(SawEnvelopeField) + "}"},

	// One in every scan, and one in a struct that the generator would inline.
	{"wire/protocol/scan.go", "type ScanRequest struct {", field},
	{"wire/protocol/scan.go", "", fieldType},
	{"caller/route/env.go", "body, err := request.MarshalMsg(nil)", `if scan, ok := request.(*protocol.ScanRequest); ok {
			_ = scan.Trial.Set(e.Router, 7)
		}
		OLD`},
	{"wire/protocol/scan.go", "", "func (r *ScanRequest) Note() { if !r.Trial.IsZero() {" + saw(SawCallField) + "} }\n"},
	{"app/server/scan.go", "func (s *scan) begin(now time.Duration) {", "OLD\ns.request.Note()"},
	{"node/tree/message.go", "type Query struct {", field},
	{"node/tree/message.go", "", fieldType},
}
