package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"meterline/client"
)

func Example() {
	c, err := client.New(client.Config{Addrs: []string{"127.0.0.1:8420"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx := context.Background()

	reading := client.Point{Feeder: "14", Meter: "8812", Channel: "power.kw", Time: time.Now().UnixNano(), Value: 1.25}
	switch err := c.Write(ctx, []client.Point{reading}); {
	case errors.Is(err, client.ErrRefused):
		fmt.Println("not saved:", err)
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("perhaps saved, and safe to send again:", err)
	}

	rows := c.Query(ctx, client.Query{Meters: []string{"8812"}, From: time.Now().AddDate(0, 0, -90)})
	defer rows.Close()
	for rows.Next() {
		run := rows.Columns()
		fmt.Println(run.Feeder, run.Channel, len(run.Times), "points, first", run.Values[0])
	}
	if err := rows.Err(); err != nil {
		fmt.Println("incomplete:", err)
	}
}
