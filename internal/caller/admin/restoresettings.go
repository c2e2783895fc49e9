package admin

import (
	"context"
	"encoding/json"

	"meterline/internal/caller/read"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/keys"
)

// giveRetention gives the cluster the backup's, unless an admin has given it one.
func (r *restore) giveRetention(ctx context.Context) error {
	retention, ok := r.manifest.Settings[retentionSetting]
	if !ok {
		return nil
	}
	if err := r.giveSetting(ctx, r.client.remote.Setting(retentionSetting), retention); err != nil {
		return err
	}
	_, err := r.client.spreadRetention(ctx, false)
	return err
}

// findHorizon is for when an earlier run has written everything. A retention that has since been lengthened may have taken the oldest points, and no range says so.
func (r *restore) findHorizon(ctx context.Context) error {
	from, to := int64(keys.MaxTime), int64(keys.MinTime)
	for _, e := range r.found {
		from, to = min(from, e.From), max(to, e.To)
	}
	spans := r.scope()
	if r.restores("") {
		spans = keys.Spans{keys.Space(keys.SpacePoints)} // such a reading may have got a feeder
	}
	// No point is left before from. The first look finds one unless some have gone.
	for until := from + 1; from < to; until = from + int64(uint64(to-from)/2) + 1 {
		bounded, cancel := r.client.remote.Bounded(ctx)
		found, err := r.client.findsAny(bounded, read.Request{Spans: spans.Disjoint(), From: from, To: until, Exchanges: true})
		switch cancel(); {
		case err != nil:
			return err
		case found:
			to = until - 1
		default:
			from, r.horizon = until, max(r.horizon, until)
		}
	}
	return nil
}

// giveBuckets parts the list from its first org again, as they were before the backup, if one setting has no room for both.
func (r *restore) giveBuckets(ctx context.Context, value string) error {
	log := r.client.remote.Setting(bucketsSetting)
	var b Buckets
	if len(value) <= keys.MaxChannelLength || json.Unmarshal([]byte(value), &b) != nil || len(b.Orgs) != 1 {
		return r.giveSetting(ctx, log, value)
	}
	bounded, cancel := r.client.remote.Bounded(ctx)
	defer cancel()
	if own, err := setting.Get(bounded, log); err != nil || own.IsChosen() {
		return err
	}
	org, err := json.Marshal(b.Orgs)
	if err != nil {
		return err
	}
	if value, err = (Buckets{Names: b.Names, FirstOrg: true}).encode(); err != nil {
		return err
	}
	if err := r.giveSetting(ctx, r.client.remote.Setting(firstOrgSetting), string(org)); err != nil {
		return err
	}
	return r.giveSetting(ctx, log, value)
}

func (r *restore) giveSetting(ctx context.Context, log setting.Log, value string) error {
	return r.changeSetting(ctx, log, func(read setting.State) (string, error) {
		if read.IsChosen() {
			return "", nil
		}
		return value, nil
	})
}

// changeSetting adds the value that next gives, unless that is empty. It makes sure of its marks
// between its claim and its value. Whoever lifts them after that shuts out the claim.
func (r *restore) changeSetting(ctx context.Context, log setting.Log, next func(setting.State) (string, error)) error {
	ctx, cancel := r.client.remote.Bounded(ctx)
	defer cancel()
	return setting.Change(ctx, log, func(read setting.State) error {
		value, err := next(read)
		if err != nil || value == "" {
			return err
		}
		version, err := setting.Claim(ctx, log, read)
		if err == nil {
			_, err = r.step(ctx, r.order.Step)
		}
		if err != nil {
			return err
		}
		return log.Add(ctx, setting.Entry{Version: version, Value: value})
	})
}
