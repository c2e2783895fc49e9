package tests

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markdownLink    = regexp.MustCompile(`\]\(([^():\s]+)\)`) // a colon would make it another site's
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchors    = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func anchorsOf(page []byte) (anchors []string) {
	for _, heading := range markdownHeading.FindAllStringSubmatch(string(page), -1) {
		anchors = append(anchors, strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestTheManualsLinksLeadSomewhere(t *testing.T) {
	root := os.DirFS("..")
	pages := []string{"README.md", "CHANGELOG.md"}
	for _, folder := range []string{"docs", "journal", "experiments"} {
		check(t, fs.WalkDir(root, folder, func(name string, _ fs.DirEntry, err error) error {
			if path.Ext(name) == ".md" {
				pages = append(pages, name)
			}
			return err
		}))
	}
	for _, page := range pages {
		text, err := fs.ReadFile(root, page)
		check(t, err)
		for _, link := range markdownLink.FindAllStringSubmatch(string(text), -1) {
			file, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(root, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link[1])
			} else if linked, _ := fs.ReadFile(root, target); anchor != "" && !slices.Contains(anchorsOf(linked), anchor) {
				t.Errorf("%s links to %s, which has no such heading", page, link[1])
			}
		}
	}
}
