package auth

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"meterline/internal/cluster"
	"meterline/internal/wire/transport"
)

// Two clusters can share credentials, and an address can pass from one to the other. So a token may end
// with the id of the one that it is meant for. That part is no secret, and nodes keep the digest of the rest.
const clusterMark = ".cluster-"

var errOtherCluster = errors.New("this node does not belong to it")

var errUnnamed = errors.New("this cluster has another's credentials, so a write token must name the one that it is for; add " + clusterMark + "ID to it, with the id that `meterline status` shows")

var errUnmet = errors.New("no node of the cluster has answered this gateway yet")

// checkMeant keeps a collector whose token was handed out before the first cluster's init from writing to a later one.
func (g *Guard) checkMeant(r *http.Request, held *grant) error {
	switch _, named := SplitToken(tokenOf(r)); {
	case held.Right != Write || named != "" || transport.NamesCluster(r.Header):
	case g.Met != nil && !g.Met(r.Context()):
		return errUnmet
	case g.sharesCredentials():
		return errUnnamed
	}
	return nil
}

func (g *Guard) sharesCredentials() bool {
	return strings.HasSuffix(g.Member.Cluster(), cluster.SharedSuffix) || g.Separated.Load()
}

// Named returns a token that only the given cluster takes.
func Named(token, cluster string) string { return token + clusterMark + cluster }

// SplitToken parts a token from the cluster that it names, if any.
func SplitToken(token string) (secret, cluster string) {
	secret, cluster, _ = strings.Cut(token, clusterMark)
	return secret, cluster
}

// WriteTokenBeside returns the file in which Create put the write token, given the folder that it filled or any in that.
// It is empty if there is no such file of the same credentials.
func WriteTokenBeside(dir string) string {
	dir = descend(dir)
	write := filepath.Join(dir, "..", Write.String())
	ours, err1 := os.ReadFile(filepath.Join(dir, authorityFile))
	theirs, err2 := os.ReadFile(filepath.Join(write, authorityFile))
	if err1 != nil || err2 != nil || string(ours) != string(theirs) || !exists(write, tokenFile) {
		return ""
	}
	return filepath.Join(write, tokenFile)
}

// HaveFounded reports whether the write token beside some credentials names a cluster.
func HaveFounded(dir string) bool {
	text, _ := os.ReadFile(WriteTokenBeside(dir)) // init says so if it cannot use that file
	_, named := SplitToken(string(text))
	return named != ""
}

// NameCluster has the token in a file name a cluster. It refuses one that names another, whose collectors may be reading the file.
func NameCluster(path, cluster string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	secret, named := SplitToken(strings.TrimSpace(string(text)))
	if named != "" && named != cluster {
		return fmt.Errorf("%s is for cluster %s", path, named)
	}
	// The file only grows, so it keeps its owner, and no crash takes the secret.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(Named(secret, cluster) + "\n")
	return errors.Join(err, file.Sync(), file.Close())
}
