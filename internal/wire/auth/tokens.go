package auth

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// digest is all that a node keeps of a token. Tokens are random and long, so
// a fast hash will do, and the time of a look-up tells nothing of use.
type digest [sha256.Size]byte

func digestOf(token string) digest { return sha256.Sum256([]byte(token)) }

// parseDigests reads lines of the form "RIGHT SHA256 [NAME]", with any limits anywhere after the right. A token on several lines has the limits of all.
func parseDigests(text string) (map[digest]*grant, error) {
	grants, bounds := map[digest]*grant{}, map[digest]limits{}
	for i, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		token, err := parseToken(words)
		if err == nil {
			bounds[token.sum], err = bounds[token.sum].with(token.limits)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		grants[token.sum] = newGrant(token.holder)
		grants[token.sum].limit(bounds[token.sum])
	}
	return grants, nil
}

type tokenLine struct {
	holder
	sum    digest
	limits []string
}

// parseToken takes the words of a line. A token with no name goes by the start of its digest.
func parseToken(words []string) (token tokenLine, err error) {
	var rest []string
	for _, word := range words[1:] {
		if strings.HasPrefix(word, "queries=") || strings.HasPrefix(word, "time=") || len(rest) == 0 && strings.Contains(word, "=") {
			token.limits = append(token.limits, word)
		} else {
			rest = append(rest, word)
		}
	}
	right := slices.IndexFunc(tokenRights, func(r Right) bool { return r.String() == words[0] })
	if right < 0 || len(rest) == 0 {
		return token, errors.New("want read, write, gateway or admin, and then a token's SHA-256")
	}
	if slip := likeALimit.FindString(strings.Join(rest, " ")); slip != "" {
		return token, fmt.Errorf("%.32q looks like a limit; write it as queries=4 or time=30s, or else give the token another name", slip)
	}
	sum, err := hex.DecodeString(rest[0])
	if err != nil || len(sum) != sha256.Size {
		return token, errors.New("want a SHA-256 of 64 hex digits")
	}
	token.sum, token.Right = digest(sum), tokenRights[right]
	name := strings.Join(rest[1:], " ")
	if unquoted, err := strconv.Unquote(name); err == nil {
		name = unquoted
	} else if slip := setsANumber.FindString(name); slip != "" {
		return token, fmt.Errorf("%.32q is no limit; want queries=4 or time=30s, or else put the token's whole name in double quotes", slip)
	}
	token.name = cmp.Or(name, fmt.Sprintf("%s-%x", token.Right, sum[:4]))
	return token, nil
}

// setsANumber finds what may be meant as a limit, by whatever word.
var setsANumber = regexp.MustCompile(`\S* ?= ?["']?\d\S*`)

// likeALimit finds a limit that is miswritten.
var likeALimit = regexp.MustCompile(`(?i)` + strings.Join([]string{
	`\b(queries|time)( ?=|[ :]+\d)\S*`,                                           // another case or separator
	`(\w*(quer|time|limit|max)\w*|\b[queris]{5,8}|\b[time]{3,5}) ?= ?["']?\d\S*`, // another word, or its letters jumbled
	`\w+ ?= ?(\d[\d.]*(ms|s|m|h))+\b`,                                            // any duration
}, "|"))

// with adds words such as "queries=4".
func (l limits) with(words []string) (_ limits, err error) {
	for _, word := range words {
		earlier, sound := l, false
		switch name, text, _ := strings.Cut(word, "="); name {
		case "queries":
			l.queries, err = strconv.Atoi(text)
			sound = l.queries > 0 && l.queries == cmp.Or(earlier.queries, l.queries)
		case "time":
			l.time, err = time.ParseDuration(text)
			sound = l.time > 0 && l.time == cmp.Or(earlier.time, l.time)
		}
		if err != nil || !sound {
			return l, fmt.Errorf("%.32q is no limit; want queries=4 or time=30s, above zero, and one value of each for a token", word)
		}
	}
	return l, nil
}
