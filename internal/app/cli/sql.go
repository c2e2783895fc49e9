package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meterline/client"
	"meterline/internal/dataio/export"
	"meterline/internal/sql/render"
	"meterline/internal/sql/syntax"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

func sqlCommand() *cobra.Command {
	var to destination
	cmd := &cobra.Command{
		Use:   "sql STATEMENT",
		Short: "Ask in SQL",
		Long: `Run a SELECT of the tables readings, latest and meters, or the functions totals and increases, as PostgreSQL would.
A statement of - is read from standard input. The exit code is 0 only for a complete answer.`,
		Example: `  meterline sql "select feeder, max(value) from readings where channel = 'power.kw' and time > now() - interval '1 day' group by 1"
  meterline sql "set time zone 'Europe/Berlin'; select time::date, avg(value) from readings where meter = '8812' group by 1" --output days.parquet`,
		Args: arguments(1, 1),
	}
	to.addFlags(cmd)
	return connected(cmd, 0, func(c *client.Client, args []string) error {
		if err := to.check(cmd); err != nil {
			return err
		}
		text := args[0]
		if text == "-" {
			read, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), syntax.MaxBytes+1))
			if text = string(read); err != nil {
				return err
			}
		}
		ctx, stop := untilSignal(cmd.Context())
		defer stop()
		return to.write(func(out io.Writer) error {
			if gateway, is := gatewayOf(ctx, cmd.Flags()); is {
				return gateway.post(ctx, text, out, to.format)
			}
			_, err := render.Write(ctx, render.Engine(c), text, out, to.format)
			return err
		})
	})
}

type sqlGateway struct {
	addr string
	transport.Security
}

// gatewayOf reports whether the one address that is given is a gateway's. The client has checked the flags.
func gatewayOf(ctx context.Context, flags *pflag.FlagSet) (_ sqlGateway, is bool) {
	flag := func(name string) string { return flags.Lookup(name).Value.String() }
	addrs, _ := flags.GetStringSlice("addr")
	security, err := auth.ForClient(flag("credentials"), flag("token"), nil)
	if security = auth.OrGateway(security); err != nil || len(addrs) != 1 || !errors.Is(security.Probe(ctx, addrs[0]), transport.ErrGateway) {
		return sqlGateway{}, false
	}
	if secret, _ := auth.SplitToken(security.Token); flag("cluster") != "" {
		security.Token = auth.Named(secret, flag("cluster"))
	}
	return sqlGateway{addrs[0], security}, true
}

func (g sqlGateway) post(ctx context.Context, text string, out io.Writer, format export.Format) error {
	scheme := "http://"
	if g.DialTLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+g.addr+"/v1/sql?format="+string(format), strings.NewReader(text))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+g.Token)
	response, err := (&http.Transport{TLSClientConfig: g.DialTLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		var refusal struct{ Message string }
		_ = json.NewDecoder(response.Body).Decode(&refusal) // without it there is the status
		return errors.New(cmp.Or(refusal.Message, response.Status))
	}
	if err := export.Relay(out, format, response.Body); err != nil && ctx.Err() != nil {
		return errors.New("interrupted before the answer was complete")
	} else if err != nil {
		return fmt.Errorf("the gateway broke off the answer, and its log says why: %w", err)
	}
	return nil
}
