package objects

import (
	"strings"
	"testing"
	"time"
)

// A signed address shows where a request would go, and sends nothing.
func TestABucketIsAddressedAtItsEndpointAndSignedForItsRegion(t *testing.T) {
	for _, c := range []struct{ host, given, region string }{
		{"s3.eu-west-1.amazonaws.com", "", "eu-west-1"},
		{"s3.eu-west-1.amazonaws.com", "eu-west-1", "eu-west-1"},
		{"s3.dualstack.ap-south-1.amazonaws.com", "", "ap-south-1"},
		{"s3-fips.us-east-2.amazonaws.com", "", "us-east-2"},
		{"store.example.com:9000", "", "us-east-1"},
		{"store.example.com:9000", "north", "north"},
	} {
		store, err := openBucket("backups", S3{Endpoint: "https://" + c.host, Region: c.given, AccessKey: "key", SecretKey: "secret"}, 0)
		if err != nil {
			t.Fatal(err)
		}
		signed, err := store.(*bucket).api.PresignedGetObject(t.Context(), "backups", "x", time.Minute, nil)
		if err != nil {
			t.Fatal(err)
		}
		if strings.TrimPrefix(signed.Host, "backups.") != c.host || !strings.Contains(signed.Query().Get("X-Amz-Credential"), "/"+c.region+"/") {
			t.Errorf("%s with the region %q gives %s", c.host, c.given, signed)
		}
	}
}

func TestARegionThatIsNotTheEndpointsIsRefused(t *testing.T) {
	_, err := openBucket("backups", S3{Endpoint: "https://s3.eu-west-1.amazonaws.com", Region: "us-east-2", AccessKey: "key", SecretKey: "secret"}, 0)
	if err == nil || !strings.Contains(err.Error(), "eu-west-1, not us-east-2") {
		t.Error(err)
	}
}
