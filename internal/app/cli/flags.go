package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meterline/client"
)

const (
	environmentPrefix = "METERLINE_"
	// environmentKey is the annotation that holds a flag's variable.
	environmentKey = "environment"
)

// fromEnvironment lets variables such as METERLINE_ADDR stand in for the named flags.
func fromEnvironment(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flag := flags.Lookup(name)
		variable := environmentPrefix + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
		flag.Usage += " [$" + variable + "]"
		flag.Annotations = map[string][]string{environmentKey: {variable}}
	}
}

// applyEnvironment runs after parsing, so that help never shows a token as a default.
func applyEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		for _, variable := range flag.Annotations[environmentKey] {
			if value := os.Getenv(variable); value != "" && !flag.Changed && err == nil {
				if err = flags.Set(flag.Name, value); err != nil {
					err = fmt.Errorf("%s: %w", variable, err)
				}
			}
		}
	})
	return err
}

// choice is a flag that takes one of a few words, which the shell can complete.
func choice[T ~string](cmd *cobra.Command, target *T, name, usage string, words ...T) {
	names := make([]string, len(words))
	for i, word := range words {
		names[i] = string(word)
	}
	cmd.Flags().Func(name, usage+": `"+strings.Join(names, "|")+"`", func(text string) error {
		for _, word := range words {
			if strings.EqualFold(text, string(word)) {
				*target = word
				return nil
			}
		}
		return fmt.Errorf("choose one of %s", strings.Join(names, ", "))
	})
	_ = cmd.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(names, cobra.ShellCompDirectiveNoFileComp)) // the flag exists
}

// strictValue refuses what would silently change an answer: an empty value, as from a
// variable that is not set, and a second value in place of the first.
type strictValue struct {
	pflag.Value
	given bool
}

func (v *strictValue) Set(text string) error {
	_, isList := v.Value.(pflag.SliceValue)
	switch {
	case text == "":
		return errors.New("it is empty; give it a value, or leave it out")
	case v.given && !isList:
		return errors.New("it is given twice")
	}
	v.given = true
	return v.Value.Set(text)
}

// strict makes every flag so far a strictValue.
func strict(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Value = (&strictValue{Value: flag.Value}); flag.DefValue == "[]" {
			flag.DefValue = "" // help no longer knows it for an empty list
		}
	})
}

// completeNoFiles keeps the shell from offering files for any flag but the named ones.
func completeNoFiles(cmd *cobra.Command, except ...string) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if _, has := cmd.GetFlagCompletionFunc(flag.Name); !has && !slices.Contains(except, flag.Name) {
			_ = cmd.RegisterFlagCompletionFunc(flag.Name, cobra.NoFileCompletions) // the flag exists
		}
	})
}

// parsed is a flag that takes whatever parse accepts.
func parsed[T any](cmd *cobra.Command, target *T, name, usage string, parse func(string) (T, error)) {
	cmd.Flags().Func(name, usage, func(text string) (err error) {
		*target, err = parse(text)
		return err
	})
}

// connected makes cmd a client command: it gains the connection flags, and runs with a client.
// A zero timeout leaves each wait to the client, and the whole command unbounded.
func connected(cmd *cobra.Command, timeout time.Duration, run func(c *client.Client, args []string) error) *cobra.Command {
	var config client.Config
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Addrs, "addr", []string{client.DefaultAddr}, "any nodes, as `HOST:PORT,...`")
	flags.StringVar(&config.Credentials, "credentials", "", "a client `folder` made by 'meterline credentials'")
	flags.StringVar(&config.Token, "token", "", "a `token`, in place of the folder's")
	flags.StringVar(&config.Cluster, "cluster", "", "refuse any cluster but the one with this `id`")
	fromEnvironment(flags, "addr", "credentials", "token", "cluster")
	flags.DurationVar(&timeout, "timeout", timeout, "how long to wait for the cluster")
	completeNoFiles(cmd, "credentials", "output", "meter-file", "file", "cursor")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if timeout < 0 {
			return usagef("--timeout is negative")
		}
		config.Timeout, config.Patience = timeout, timeout
		c, err := client.New(config)
		if err != nil {
			return usageError{err}
		}
		defer c.Close()
		return run(c, args)
	}
	return cmd
}

// withinTimeout bounds a whole command by its --timeout, unless that is zero.
func withinTimeout(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	if timeout, _ := cmd.Flags().GetDuration("timeout"); timeout > 0 {
		return context.WithTimeout(cmd.Context(), timeout)
	}
	return context.WithCancel(cmd.Context())
}
