package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sunkv/internal/platform/certs"
)

const maxCertificateDays = 3650

func init() { commandConstructors = append(commandConstructors, newCertsCommand) }

func newCertsCommand() *cobra.Command {
	var hosts []string
	var dayCount int
	command := &cobra.Command{
		Use:   "certs DIR",
		Short: "Create the certificates and passwords of a secured cluster",
		Long: `Create a certificate authority, a node certificate and three passwords, in one subdirectory of DIR per role.
Run it again on the same DIR to renew the node certificate. The authority and the passwords stay, and so do the hosts
unless --hosts replaces them. The passwords come from DIR/authority, and the command refuses if another copy differs.`,
		Example: "  sunkv certs ./certs --hosts '*.db.example.com,10.0.1.5'",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if dayCount < 1 || dayCount > maxCertificateDays {
				return fmt.Errorf("--days is %d: expected 1 to %d", dayCount, maxCertificateDays)
			}
			if err := certs.Generate(arguments[0], hosts, time.Duration(dayCount)*24*time.Hour); err != nil {
				return err
			}
			certifiedHosts, err := certs.ReadHosts(arguments[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The node certificate is valid for %s.\n", strings.Join(certifiedHosts, ", "))
			table := newTable(command.OutOrStdout())
			for _, row := range [][2]string{
				{certs.NodeDirectory, "copy to each node, and pass as --certs-dir to sunkv node"},
				{certs.AdminDirectory, "pass as --certs-dir to admin commands"},
				{certs.MonitorDirectory, "read-only access to metrics, the dashboard and admin commands"},
				{certs.ClientDirectory, "give to applications"},
				{certs.AuthorityDirectory, "keep offline, for renewals"},
			} {
				fmt.Fprintf(table, "%s\t%s\n", filepath.Join(arguments[0], row[0]), row[1])
			}
			return table.Flush()
		},
	}
	command.Flags().StringSliceVar(&hosts, "hosts", nil, "DNS names, wildcards and IP addresses under which clients reach the nodes; loopback is always included")
	command.Flags().IntVar(&dayCount, "days", 730, "validity of the node certificate")
	command.AddCommand(
		newPasswordCommand("add-client-password", "Start a rotation: create a client password, and keep the old one valid", certs.AddClientPassword,
			"Copy %[1]s/node/client-password to every node. A second later, give %[1]s/client to the applications.\n"),
		newPasswordCommand("retire-client-password", "Finish a rotation: remove the old client password", certs.RetireClientPassword,
			"Copy %s/node/client-password to every node.\n"))
	return command
}

func newPasswordCommand(name, summary string, edit func(directory string) error, nextStepFormat string) *cobra.Command {
	return &cobra.Command{
		Use:     name + " DIR",
		Short:   summary,
		Example: "  sunkv certs " + name + " ./certs",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := edit(arguments[0]); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), nextStepFormat, filepath.Clean(arguments[0]))
			return nil
		},
	}
}
