package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/identity"
)

// revokeOptions holds the flags of "revoke".
type revokeOptions struct {
	generation     int
	lastValidFile  string
	keepKnownFiles bool
}

func newRevokeCommand() *cobra.Command {
	var options revokeOptions
	command := &cobra.Command{
		Use:   "revoke NAME --fleet FLEET_DIRECTORY",
		Short: "Permanently lock a stolen node out of the fleet",
		Long: `Sign a revocation of NAME's key and give it to any running node, from which it spreads
through contacts. A node that has it refuses NAME and discards its records, so the
pieces that NAME held are replaced. This cannot be undone: for a relay that may
return, use 'courier relay mark NAME lost'.

A station's key also signs its files, so revoking it needs a cut-off: --last-valid-file
or --keep-known-files. Later files are not delivered, but relays keep their pieces, and
repeating the command with a later cut-off makes them valid again.`,
		Example: `  courier revoke truck-07 --fleet fleet -d base
  courier revoke ridge --fleet fleet -d base --last-valid-file 9f3a11c2-3fa9c01b22-17`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.revokeNode(command, arguments[0])
		},
	}
	addNodeDirectoryFlag(command)
	addFleetDirectoryFlag(command)
	flags := command.Flags()
	flags.IntVar(&options.generation, "generation", 0, "revoke the first `N` keys of a name that has been replaced")
	flags.StringVar(&options.lastValidFile, "last-valid-file", "", "a station's files stay valid up to this `ID`")
	flags.BoolVar(&options.keepKnownFiles, "keep-known-files", false, "a station's files stay valid if 'courier files' lists them on this node")
	return command
}

func (o *revokeOptions) revokeNode(command *cobra.Command, name string) error {
	client, err := newClient(command)
	if err != nil {
		return err
	}
	authority, err := openFleet(command)
	if err != nil {
		return err
	}
	known, err := api.CertificatesEndpoint.Call(command.Context(), client, name)
	if err != nil {
		return err
	}
	if err := authority.RestoreCertificates(name, known); err != nil {
		return fmt.Errorf("register the keys of %q that the node knows: %w", name, err)
	}
	certificate, generation, err := o.selectCertificate(authority, name)
	if err != nil {
		return err
	}
	revocation := identity.Revocation{Node: certificate.ID, Generation: generation}
	if revocation.LastValidFiles, err = o.resolveCutOff(command.Context(), client, certificate); err != nil {
		return err
	}
	if err := publishFact(command.Context(), client, authority, &custody.Revocation{Node: certificate.ID, Statement: revocation.Encode()}); err != nil {
		return err
	}
	if err := authority.RecordRevocation(name, generation); err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "courier: the fleet directory cannot record the revocation, so 'courier recover' will not offer a new key: %v\n", err)
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "revoked %s %s (generation %d); other nodes learn of it through contacts\n", certificate.Role, name, generation)
	for _, id := range revocation.LastValidFiles {
		fmt.Fprintln(output, "files stay valid up to", id)
	}
	return nil
}

// selectCertificate returns the newest certificate to revoke, and the generation up to which keys are revoked. It
// does not guess whether a replacement was stolen too.
func (o *revokeOptions) selectCertificate(authority *identity.Fleet, name string) (*identity.Certificate, uint64, error) {
	certificates, err := authority.ListCertificates(name)
	if err != nil {
		return nil, 0, err
	}
	switch newest := int(certificates[len(certificates)-1].Generation); {
	case o.generation < 0 || o.generation > newest:
		return nil, 0, newUsageError("--generation %d is outside the range 1 to %d", o.generation, newest)
	case o.generation == 0 && newest > 1:
		return nil, 0, addHint(newUsageError("%q has had %d keys", name, newest),
			"pass --generation %d to keep the newest machine, or --generation %d to revoke it too", newest-1, newest)
	}
	selected, generation := certificates[0], uint64(max(o.generation, 1))
	for index, certificate := range certificates[1:] {
		if certificate.Generation <= generation {
			selected = certificate
		} else if certificate.Generation == certificates[index].Generation {
			return nil, 0, addHint(newUsageError("%q has two keys of generation %d, because the fleet directory was restored from a backup", name, certificate.Generation),
				"pass --generation %d to revoke both, and then enroll the machine with --replace", certificate.Generation)
		}
	}
	return selected, generation, nil
}

// resolveCutOff returns [identity.Revocation.LastValidFiles].
func (o *revokeOptions) resolveCutOff(ctx context.Context, client *api.Client, certificate *identity.Certificate) ([]manifest.FileID, error) {
	hasLastFile := o.lastValidFile != ""
	if certificate.Role != fleet.RoleStation {
		if hasLastFile || o.keepKnownFiles {
			return nil, newUsageError("a cut-off applies to a station, and %q is a %s", certificate.Name, certificate.Role)
		}
		return nil, nil
	}
	if hasLastFile == o.keepKnownFiles {
		return nil, newUsageError("%q is a station: pass either --last-valid-file ID or --keep-known-files", certificate.Name)
	}
	// The node may never have heard of the station, and refuses a query for an unknown one.
	if _, err := api.PublishEndpoint.Call(ctx, client, archive.NewCertificateRecord(certificate).Encode()); err != nil {
		return nil, err
	}
	query := api.FileQuery{Station: certificate.Name}
	if o.keepKnownFiles {
		return findLastFiles(ctx, client, query)
	}
	last, err := manifest.ParseFileID(o.lastValidFile)
	if err != nil || last.Station != certificate.ID {
		return nil, newUsageError("--last-valid-file %q is not the ID of a file of %q", o.lastValidFile, certificate.Name)
	}
	// Only the acceptance time orders the files of other epochs and blocks against this one.
	if err := client.ListFiles(ctx, api.FileQuery{Pattern: api.Path(last.String())}, func(file api.File) error {
		query.Until = file.AcceptedAt.Add(time.Second)
		return nil
	}); err != nil {
		return nil, err
	}
	lastFiles, err := findLastFiles(ctx, client, query)
	return append(slices.DeleteFunc(lastFiles, func(id manifest.FileID) bool { return id.Epoch == last.Epoch && id.GetBlock() == last.GetBlock() }), last), err
}

// findLastFiles returns, for each block of each epoch, the last file or part that match query.
func findLastFiles(ctx context.Context, client *api.Client, query api.FileQuery) ([]manifest.FileID, error) {
	files, err := findLastIDs(ctx, client, query)
	if err != nil {
		return nil, err
	}
	query.State = fleet.FilePartial
	parts, err := findLastIDs(ctx, client, query)
	return append(files, parts...), err
}

// findLastIDs returns, for each block of each epoch, the highest ID that matches query.
func findLastIDs(ctx context.Context, client *api.Client, query api.FileQuery) ([]manifest.FileID, error) {
	lastByBlock := map[manifest.FileID]manifest.FileID{}
	err := client.ListFiles(ctx, query, func(file api.File) error {
		// A refused file has no ID. An improvement or a bundle is valid if its versions are, and its own ID would validate too much.
		id, err := manifest.ParseFileID(file.ID)
		block := manifest.FileID{Epoch: id.Epoch, Sequence: id.GetBlock()}
		if err == nil && id.IsFile() == id.CarriesFiles() && id.Sequence >= lastByBlock[block].Sequence {
			lastByBlock[block] = id
		}
		return nil
	})
	return slices.SortedFunc(maps.Values(lastByBlock), manifest.FileID.Compare), err
}
