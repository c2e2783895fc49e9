package csvimport

import (
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"meterline/internal/base/safetext"
	"meterline/internal/points/keys"
)

// Spark, DuckDB and pandas can partition a table into folders called name=value, and then leave that column out of its files.
// Without it, the files of two folders could replace each other's readings.

// Folder is such a column, which has one value in all of a file's rows.
type Folder struct{ Name, Value string }

func (f Folder) String() string { return fmt.Sprintf("the folder %.60q", f.Name+"="+f.Value) }

var partitionName = regexp.MustCompile(`^([\pL_][\pL\pN_ .%-]*)=(.*)$`)

// FoldersOf returns the partitions in a file's absolute path.
func FoldersOf(path string) (folders []Folder) {
	unescape := func(text string) string {
		if plain, err := url.PathUnescape(text); err == nil {
			return plain
		}
		return text
	}
	for name := range strings.SplitSeq(filepath.Dir(path), string(filepath.Separator)) {
		if parts := partitionName.FindStringSubmatch(name); parts != nil {
			folder := Folder{unescape(parts[1]), strings.TrimSpace(unescape(parts[2]))}
			if folder.Value == "__HIVE_DEFAULT_PARTITION__" || folder.Value == "NULL" {
				folder.Value = ""
			}
			folders = append(folders, folder)
		}
	}
	return folders
}

// takeFolders has those that give a name do as the flag for that name would, and removes from the flags the folders that they name. It returns the rest.
func (l *layout) takeFolders(o *Options) (rest []Folder, err error) {
	for _, f := range o.Folders {
		name := plainName(f.Name)
		if slices.ContainsFunc(l.names, func(column string) bool { return areOneColumn(name, plainName(column)) }) {
			continue
		}
		isIt := func(column string) bool { return strings.EqualFold(column, f.Name) }
		without := func(columns []string) []string { return slices.DeleteFunc(slices.Clone(columns), isIt) }
		switch {
		case slices.ContainsFunc(o.IgnoreColumns, isIt):
			o.IgnoreColumns = without(o.IgnoreColumns)
		case slices.ContainsFunc(o.ChannelColumns, isIt) && name != "channel":
			o.ChannelColumns, l.channelEnd = without(o.ChannelColumns), joinChannel(l.channelEnd, f.Value)
			err = f.check("channel", keys.MaxChannelLength, o)
		case isIt(o.FeederColumn), o.FeederColumn == "" && slices.Contains(feederNames, name) && !isIt(o.MeterColumn):
			o.FeederColumn, err = "", f.give("feeder", &o.Feeder, o)
		case isIt(o.MeterColumn), o.MeterColumn == "" && slices.Contains(meterNames, name):
			o.MeterColumn, err = "", f.give("meter", &o.Meter, o)
		case name == "channel":
			o.ChannelColumns, l.namedByRow, err = without(o.ChannelColumns), true, f.give("channel", &o.Channel, o)
		default:
			rest = append(rest, f)
		}
		if err != nil {
			return nil, err
		}
	}
	return rest, nil
}

func areOneColumn(a, b string) bool {
	among := func(names []string) bool { return slices.Contains(names, a) && slices.Contains(names, b) }
	return a == b || among(feederNames) || among(meterNames)
}

func (f Folder) give(what string, name *string, o *Options) error {
	if *name != "" && *name != f.Value {
		return fmt.Errorf("%s gives the %s, which is also given as %.40q; drop --%[2]s, or add --ignore-column %[4]s", f, what, *name, f.Name)
	}
	*name = f.Value
	limit := keys.MaxIDLength
	if what == "channel" {
		limit = keys.MaxChannelLength
	}
	return f.check(what, limit, o)
}

func (f Folder) check(what string, limit int, o *Options) error {
	switch {
	case f.Value == "" && what != "feeder":
		return fmt.Errorf("%s has rows with no %s", f, what)
	case what != "channel" && !o.IDsAsWritten && (safetext.LooksReformatted(f.Value) || safetext.LooksMissing(f.Value)):
		return fmt.Errorf("%s looks like a reformatted number, or no id; rename it, or pass --ids-as-written if it is right", f)
	}
	o.notef("%s names the %s", f, what)
	return keys.CheckName(what, f.Value, limit)
}

func (f Folder) namesTariff() bool {
	return slices.ContainsFunc(wordsOf(f.Name), func(word string) bool {
		return slices.Contains([]string{"tariff", "tarif", "tou", "rate", "band"}, word)
	})
}

// leaveOutFolder refuses one that may say whose, which or when the readings are. No one file can show that it is the same for all.
func (l *layout) leaveOutFolder(f Folder, o *Options) error {
	name := plainName(f.Name)
	// A lone column of values may hold anything, unless its name has a unit.
	nameless := len(l.values) == 1 && l.channelColumns == nil && !l.namedByRow && !slices.ContainsFunc(wordsOf(l.names[l.values[0].index]), unitText.MatchString) ||
		l.slotted && l.channelColumns == nil && o.Channel == ""
	switch isID := name == "name" || idName.MatchString(name) || ownerName.MatchString(name); {
	case l.lacksClockOf(f):
		return fmt.Errorf("%s seems to hold the time of day, which is not read from a folder; write it into the files, or pass --ignore-column %s", f, f.Name)
	case l.repeatsTime(f):
		return l.leaveOutTime(f, o)
	case l.givesZone(f, o):
		return fmt.Errorf("%s gives the times' zone, which is not read from a folder; name it with --tz, and pass --ignore-column %s", f, f.Name)
	case zoneName.MatchString(name):
		return nil
	case scaleName.MatchString(name) && f.Value != "1" && f.Value != "1.0":
		return fmt.Errorf("%s would scale the values; multiply them first, or pass --ignore-column %s to save them as written", f, f.Name)
	case nameless, f.isNamedLikeTime(), f.namesTariff(), isID && l.meterColumn == none, kindName.MatchString(name), seriesName.MatchString(name), unitName.MatchString(name), qualityName.MatchString(name),
		unitText.MatchString(f.Value), flowText.MatchString(f.Value), badQuality.MatchString(f.Value):
		return fmt.Errorf("%s may say what the readings are, and those of another folder would replace them; --channel-column %s or --meter-column %[2]s keeps them apart, and --ignore-column %[2]s saves all alike", f, f.Name)
	}
	o.notef("%s was left out", f)
	return nil
}
