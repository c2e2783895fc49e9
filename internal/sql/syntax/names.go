package syntax

import "strings"

// Quote writes a name so that it reads back as itself.
func Quote(name string) string {
	plain := name != "" && name[0] > '9' && len(name) < 64 && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz_0123456789") == ""
	if plain {
		defer takeParser()()
		for _, kind := range tokens(name) {
			plain = kind <= unreservedKeyword
		}
	}
	if plain {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// SplitName returns the parts of a qualified name that is given as text.
func SplitName(text string) (parts []string) {
	var part []rune
	var quoted, justClosed bool
	for _, letter := range text {
		switch {
		case letter == '"':
			if quoted = !quoted; justClosed {
				part = append(part, letter)
			}
		case quoted:
			part = append(part, letter)
		case letter == '.':
			parts, part = append(parts, string(part)), nil
		case letter >= 'A' && letter <= 'Z':
			part = append(part, letter+'a'-'A')
		case letter != ' ':
			part = append(part, letter)
		}
		justClosed = letter == '"' && !quoted
	}
	return append(parts, string(part))
}
