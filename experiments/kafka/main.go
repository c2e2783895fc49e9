// Kafka feeds a cluster from a topic through Telegraf, kills Telegraf again and again, and counts the readings
// that are stored. franz-go's kfake stands in for the broker. See journal/kafka.md.
//
//	go run . -telegraf PROGRAM -addr 127.0.0.1:8420
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
)

var (
	telegraf = flag.String("telegraf", "telegraf", "a Telegraf with inputs.kafka_consumer and outputs.influxdb_v2")
	addr     = flag.String("addr", "127.0.0.1:8420", "a node of a cluster that needs no credentials")
	kills    = flag.Int("kills", 6, "how often to kill Telegraf")
)

const meters, sweepEvery = 2000, 200 * time.Millisecond

// config has the input of docs/guide/collectors.md.
const config = `
[agent]
  omit_hostname = true
  flush_interval = "1s"
  metric_batch_size = 100000
  metric_buffer_limit = 5000000
[[inputs.kafka_consumer]]
  brokers = [%q]
  kafka_version = "2.8.0"
  topics = ["readings"]
  consumer_group = "meterline"
  offset = "oldest"
  max_undelivered_messages = 200000
  data_format = "influx"
[[outputs.influxdb_v2]]
  urls = [%q]
  bucket = "meters"
`

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	broker, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(8, "readings"))
	if err != nil {
		return err
	}
	defer broker.Close()
	producer, err := kgo.NewClient(kgo.SeedBrokers(broker.ListenAddrs()...), kgo.DefaultProduceTopic("readings"))
	if err != nil {
		return err
	}
	defer producer.Close()
	t := trial{producer: producer, feeder: rand.Uint32(), began: time.Now().Truncate(time.Hour).Add(-24 * time.Hour)}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: *addr})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if t.requests.Add(1); t.refusing.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	defer front.Close()
	file, err := os.CreateTemp("", "telegraf-*.conf")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	if _, err := fmt.Fprintf(file, config, broker.ListenAddrs()[0], front.URL); err != nil {
		return err
	}
	for life := 0; life <= *kills && err == nil; life++ {
		consumer := exec.Command(*telegraf, "--quiet", "--config", file.Name())
		consumer.Stderr = os.Stderr
		if err := consumer.Start(); err != nil {
			return err
		}
		if life < *kills {
			err = t.produce(life%2 == 1)
		} else {
			err = t.awaitAll()
		}
		_, _ = consumer.Process.Kill(), consumer.Wait() // which reports the kill
	}
	return err
}

type trial struct {
	producer *kgo.Client
	feeder   uint32
	began    time.Time
	sweeps   int
	requests atomic.Int64
	refusing atomic.Bool
}

// produce sends readings for some seconds, once Telegraf is at work. With outage, the cluster refuses the last of them.
func (t *trial) produce(outage bool) error {
	t.refusing.Store(false)
	before, count := t.requests.Load(), 20+rand.IntN(15)
	for sweep := range count {
		records := make([]*kgo.Record, meters)
		for meter := range records {
			at := t.began.Add(time.Duration(t.sweeps) * 10 * time.Second).UnixNano()
			records[meter] = kgo.KeyStringRecord(fmt.Sprint(meter), fmt.Sprintf("power,feeder=%d,meter=%d kw=1.5 %d\n", t.feeder, meter, at))
		}
		if err := t.producer.ProduceSync(context.Background(), records...).FirstErr(); err != nil {
			return err
		}
		for limit := time.Now().Add(time.Minute); t.requests.Load() == before; time.Sleep(sweepEvery) {
			if time.Now().After(limit) {
				return fmt.Errorf("after %d sweeps, Telegraf writes nothing", t.sweeps)
			}
		}
		t.sweeps++
		t.refusing.Store(outage && sweep > count-15)
		time.Sleep(sweepEvery)
	}
	stored, err := t.stored()
	log.Printf("killing Telegraf with %d of %d readings stored; refusing writes: %t", stored, t.sweeps*meters, outage)
	return err
}

func (t *trial) awaitAll() error {
	t.refusing.Store(false)
	for limit := time.Now().Add(time.Minute); ; time.Sleep(time.Second) {
		switch stored, err := t.stored(); {
		case err != nil:
			return err
		case stored == t.sweeps*meters:
			log.Printf("all %d readings are stored", stored)
			return nil
		case time.Now().After(limit):
			return fmt.Errorf("%d of %d readings are stored", stored, t.sweeps*meters)
		}
	}
}

func (t *trial) stored() (int, error) {
	answer, err := http.Get(fmt.Sprintf("http://%s/v1/points?feeder=%d&from=%s&format=csv", *addr, t.feeder, t.began.UTC().Format(time.RFC3339)))
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	rows, err := io.ReadAll(answer.Body)
	if err == nil && answer.StatusCode != http.StatusOK {
		err = fmt.Errorf("the query failed: %s", rows)
	}
	return bytes.Count(rows, []byte(",power.kw,")), err
}
