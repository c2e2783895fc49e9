package bench

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestALoaderGetsPastATryThatIsNeverAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tries := 0
		failures, err := persist(t.Context(), within(tryPatience, func(ctx context.Context) error {
			if tries++; tries == 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		}))
		if failures != 1 || err != nil {
			t.Errorf("it ended after %d failures, with %v", failures, err)
		}
	})
}
