package tests

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"meterline/client"
)

// startSeaweed runs a real S3 server on loopback, with one bucket.
func startSeaweed(t *testing.T, program string) (client.Storage, *minio.Client) {
	s3 := client.S3{AccessKey: "backup-key", SecretKey: "a-secret-for-no-log"}
	dir, addr := t.TempDir(), freeAddr(t)
	identities := fmt.Sprintf(`{"identities": [{"name": "backup", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, s3.AccessKey, s3.SecretKey)
	check(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	port := func(addr string) string { _, port, _ := net.SplitHostPort(addr); return port }
	args := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=s3.json", "-s3.port=" + port(addr), "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc"} {
		args = append(args, "-"+flag+"="+port(freeAddr(t)))
	}
	server := exec.CommandContext(t.Context(), program, args...)
	server.Dir, server.Env = dir, []string{"HOME=" + dir, "TMPDIR=" + dir, "GOMAXPROCS=2"}
	check(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the context has killed it
	api, err := minio.New(addr, &minio.Options{Creds: credentials.NewStaticV4(s3.AccessKey, s3.SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	check(t, err)
	eventually(t, "SeaweedFS to start", func() error { return api.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) })
	s3.Endpoint = "http://" + addr
	return client.Storage{Path: "s3://backups/site one", S3: s3}, api
}

func (n *node) postJSON(path string, body map[string]any, headers ...string) outcome {
	text, err := json.Marshal(body)
	check(n.t, err)
	answer, _ := n.send(http.MethodPost, path, string(text), append(headers, "Content-Type", "application/json")...)
	return answer
}

func TestBackupToS3(t *testing.T) {
	program, err := exec.LookPath("weed")
	if err != nil && os.Getenv("METERLINE_REQUIRE_S3") == "" {
		t.Skip("SeaweedFS is not installed")
	}
	check(t, err)
	c, _ := startSecured(t)
	dest, api := startSeaweed(t, program)
	f := c.fill(3).live(1)
	c.settle()
	owed := f.owed()
	first, err := c.db.Backup(t.Context(), dest, client.BackupOptions{})
	check(t, err)
	f.stop()
	other := newCluster(t, setup{nodes: 6}).found()
	check(t, other.nodes[0].restoreAgreed(map[string]any{"path": dest.Path, "s3": dest.S3}).is(200, fmt.Sprintf(`"points":%d`, first.Points), `"relayed":false`))
	owed.restoredIn(other, f)

	command := func(secret string, args ...string) outcome {
		return run(t, "", "env", append([]string{
			"METERLINE_S3_SECRET_KEY=" + secret, "METERLINE_S3_ACCESS_KEY=" + dest.S3.AccessKey, "METERLINE_S3_ENDPOINT=" + dest.S3.Endpoint,
			"METERLINE_ADDR=" + c.nodes[0].addr, "METERLINE_CREDENTIALS=" + c.adminFolder(), binary,
		}, args...)...)
	}
	check(t, command("wrong", "backup", dest.Path).is(1, "signature"))
	check(t, command("", "backup", dest.Path).is(1, "secret key"))
	check(t, command(dest.S3.SecretKey, "backup", "s3://no-such-bucket").is(1, "bucket does not exist"))
	sent := c.startRecordingGateway().during(func() {
		check(t, command(dest.S3.SecretKey, "backup", dest.Path, "--keep", "1").is(0, "backup 2 is finished"))
	})
	check(t, expect(sent == "", "a gateway was sent %q", sent))
	last, err := client.VerifyBackup(t.Context(), dest, client.VerifyOptions{})
	check(t, err)
	var stored int64
	var piece string
	for object := range api.ListObjectsIter(t.Context(), "backups", minio.ListObjectsOptions{Recursive: true}) {
		if check(t, object.Err); strings.Contains(object.Key, "/parts/") {
			stored += object.Size
		}
		if strings.HasSuffix(object.Key, ".points") {
			piece = object.Key
		}
	}
	check(t, expect(stored == last.Bytes, "the bucket holds %d bytes, and its one backup %d", stored, last.Bytes))
	check(t, api.RemoveObject(t.Context(), "backups", piece, minio.RemoveObjectOptions{}))
	check(t, command(dest.S3.SecretKey, "backup", "verify", dest.Path, "--on-nodes").is(1, "damaged", filepath.Base(piece), "missing"))
	check(t, expect(c.logged(dest.S3.SecretKey)+other.logged(dest.S3.SecretKey) == 0, "the secret key is in a log"))
}

func TestBackupTakesTheAdminRightAndIsLogged(t *testing.T) {
	c, visitor := startSecured(t)
	c.fill(1)
	dest := filepath.Join(t.TempDir(), "backups")
	at := map[string]any{"path": dest}
	refused := func(args ...string) {
		for _, right := range []string{"read", "write"} {
			check(t, meterline(t, append(args, "--addr", visitor.addr, "--credentials", filepath.Join(c.secrets, right))...).is(1, "admin right"))
		}
	}
	refused("backup", dest)
	for _, path := range []string{"/v1/backup", "/v1/backup/list", "/v1/backup/verify", "/v1/restore"} {
		check(t, visitor.postJSON(path, at, "Authorization", "Token "+secret(t, c.secrets, "read", "token")).is(403))
		for _, bad := range []map[string]any{{}, {"path": "relative"}, {"path": dest, "kep": 1}, {"path": dest, "rate": "fast"}, {"path": "ftp://x"}, {"path": "s3://bucket"}} {
			check(t, c.nodes[0].postJSON(path, bad).is(400))
		}
	}
	check(t, expect(!isFolder(dest), "a refused backup made its folder"))

	check(t, c.nodes[0].postJSON("/v1/restore", at).is(400, "holds no backup"))
	check(t, c.nodes[0].postJSON("/v1/backup", map[string]any{"path": dest, "keep": 1, "rate": "64MiB"}).is(200, `"number":1`))
	check(t, c.nodes[1].postJSON("/v1/backup/list", at).is(200, `"finished":true`))
	check(t, c.nodes[1].postJSON("/v1/backup/verify", map[string]any{"path": dest, "feeder": "2..3"}).is(200))
	refused("restore", dest, "--overwrite")
	check(t, c.nodes[2].postJSON("/v1/restore", map[string]any{"path": dest, "feeder": ""}).is(400, "feeder"))
	check(t, c.command("restore", dest, "--overwrite").is(0))
	for _, line := range []string{`act="POST /v1/backup" token=admin`, "act=backup token=", "act=restore token=admin"} {
		check(t, expect(c.logged(line) > 0, "no log has %s", line))
	}
}
