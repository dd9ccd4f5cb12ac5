package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/role"
	"courier/internal/storage/vfs"
)

// replacedPrefix starts the name, or the extension, under which a step keeps what it replaces.
const replacedPrefix = "replaced-"

// lossesByRole says what is lost with the store of a node.
var lossesByRole = map[fleet.Role]string{
	fleet.RoleRelay:   "no file, because a relay holds only copies, which the station replaces",
	fleet.RoleStation: "the undelivered files that had not left the station; watched sources are accepted again, and others need 'courier send'",
	fleet.RoleBase:    "the delivered files on that disk that no uplink had taken, unless their station still has them",
}

// checkFleetOfRunningNode returns [ErrUnfinished] if the node's key is not of the fleet of r.Authority.
func (r *recovery) checkFleetOfRunningNode() error {
	if self, err := identity.Load(r.Directory); err == nil && r.isOfAnotherFleet(self) {
		r.printLine("found", "the key of %s belongs to fleet %s, and --fleet is %s", self.Name, self.GetFleetFingerprint(), r.Authority.GetFingerprint())
		r.deferWork("if the fleet has moved to those keys, stop the node and repeat this command")
		return ErrUnfinished
	}
	return nil
}

// recoverStoppedNode makes the node ready to start.
func (r *recovery) recoverStoppedNode() error {
	// A node that is still opening its store holds the lock and serves no request.
	lock, err := daemon.LockExistingNode(vfs.OS, r.Directory)
	if err != nil {
		return fmt.Errorf("lock node directory %q, whose node may be starting: %w", r.Directory, err)
	}
	defer lock.Close()
	self, err := r.recoverIdentity()
	if err != nil {
		return err
	}
	r.printLine("node", "%s (%s) is stopped", self.Name, self.Role)
	if err := r.restrictModes(); err != nil {
		return err
	}
	settings, err := config.Load(r.Directory)
	if errors.Is(err, fs.ErrPermission) {
		return err
	} else if err != nil {
		r.printLine("found", "the node has no usable settings: %v", err)
		r.deferWork("correct or restore %s and repeat this command; an empty file selects the defaults, "+
			"and 'courier config show NAME' at the base prints another node's last settings", config.FileName)
		return ErrUnfinished
	}
	if self.Role == fleet.RoleBase {
		if isMember, err := r.recoverMember(settings); isMember || err != nil {
			return err
		}
	}
	if err := r.prepareRestoredStore(self.Role, settings); err != nil {
		return err
	}
	if self.Role == fleet.RoleBase { // The overlay of a dry run hides the mounts.
		if err := base.BuildLayout(r.Directory, settings).CheckOutput(vfs.OS); errors.Is(err, fs.ErrPermission) {
			return err
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			r.printLine("found", "the base cannot start: %v", err)
			r.deferWork("correct the mounts or %s, and repeat this command", config.FileName)
			return ErrUnfinished
		}
	}
	if err := r.recoverStore(self.Role, settings); err != nil {
		return err
	}
	if err := daemon.SyncNodeDirectory(r.Directory); err != nil {
		return err
	}
	r.printLine("next", "the store opens; give the node's user its directories, start the node and repeat this command")
	return nil
}

func (r *recovery) recoverIdentity() (*identity.Identity, error) {
	self, err := identity.Load(r.Directory)
	name := r.Name
	switch {
	case err == nil && r.isOfAnotherFleet(self):
		r.printLine("found", "the key of %s belongs to fleet %s, and --fleet is %s", self.Name, self.GetFleetFingerprint(), r.Authority.GetFingerprint())
		name = self.Name
	case err == nil && r.isSuperseded(self):
		r.printLine("found", "the fleet directory has a newer key for %s, so the fleet will refuse this one", self.Name)
		name = self.Name
	case err == nil && r.reportRevocation(self):
		name = self.Name
	case err == nil || errors.Is(err, fs.ErrPermission):
		return self, err
	default:
		r.printLine("found", "the node has no usable key: %v", err)
	}
	if err := r.replaceKey(name); err != nil {
		return nil, err
	}
	return identity.Load(r.Directory)
}

// isOfAnotherFleet reports a key that predates a move to the fleet of r.Authority, or a wrong r.Authority.
func (r *recovery) isOfAnotherFleet(self *identity.Identity) bool {
	return r.Authority != nil && r.Authority.GetFingerprint() != self.GetFleetFingerprint()
}

// reportRevocation reports whether the fleet directory has a revocation of self, and if so prints that.
func (r *recovery) reportRevocation(self *identity.Identity) bool {
	if r.Authority == nil || r.Authority.GetFingerprint() != self.GetFleetFingerprint() {
		return false
	}
	isRevoked, err := r.Authority.HasRevocation(self.Name, self.Generation)
	if err != nil {
		r.deferWork("cannot read whether the key is revoked: %v", err)
	} else if isRevoked {
		r.printLine("found", "the fleet has revoked this key of %s", self.Name)
	}
	return isRevoked
}

// hasRevokedKey is for a running node. A station or a base meets only relays, whose refusals raise no warning.
func (r *recovery) hasRevokedKey() bool {
	self, err := identity.Load(r.Directory)
	return err == nil && r.reportRevocation(self)
}

func (r *recovery) isSuperseded(self *identity.Identity) bool {
	if r.Authority == nil {
		return false
	}
	certificates, err := r.Authority.ListCertificates(self.Name)
	return err == nil && certificates[len(certificates)-1].Generation > self.Generation
}

// replaceKey enrolls the node again, with the role and the kind that the fleet directory has for name.
func (r *recovery) replaceKey(name string) error {
	if r.Authority == nil || name == "" {
		r.deferWork("for a new key, repeat this command with --fleet FLEET_DIRECTORY --name NAME")
		return ErrUnfinished
	}
	certificates, err := r.Authority.ListCertificates(name)
	if err != nil {
		return err
	}
	newest := certificates[len(certificates)-1]
	for otherRole := range lossesByRole {
		if otherRole != newest.Role && pathExists(role.LocateStore(r.Directory, otherRole)) {
			return fmt.Errorf("%q has the store of a %s, but --name %s is a %s", r.Directory, otherRole, name, newest.Role)
		}
	}
	if !pathExists(role.LocateStore(r.Directory, newest.Role)) {
		r.printLine("found", "the store is missing too, so the node gets an empty one")
		r.printLine("lost", "%s", lossesByRole[newest.Role])
	}
	if !pathExists(filepath.Join(r.Directory, config.FileName)) {
		r.printLine("found", "%s is missing, so the node gets the defaults and the settings that were pushed to it, unless you restore that file first", config.FileName)
	}
	if !r.proposeStep(StepNewKey, "issue a new key to %s (%s). The fleet then refuses the old key for good, so the old computer must stay off. "+
		"If the key was stolen, run 'courier revoke' first.", name, newest.Role) {
		return ErrUnfinished
	}
	var obsoletePaths []string
	keyPath := filepath.Join(r.Directory, identity.FileName)
	if self, err := identity.Load(r.Directory); err != nil {
		obsoletePaths = []string{keyPath}
	} else if r.isOfAnotherFleet(self) { // The key moves last, so that a repeated command still finds it after an error.
		obsoletePaths = []string{filepath.Join(r.Directory, daemon.StoreDirectoryName, "gossip"), keyPath}
	}
	for _, path := range obsoletePaths {
		if !pathExists(path) {
			continue
		}
		if err := r.movePath(path, path+"."+formatReplacedName()); err != nil {
			return err
		}
	}
	return r.EnrollNode(identity.Enrollment{Name: name, Role: newest.Role, Kind: newest.Kind, Replace: true})
}

// recoverStore creates a store if the present one does not open. A store repairs lesser damage when it opens.
func (r *recovery) recoverStore(nodeRole fleet.Role, settings config.Config) error {
	options := daemon.Options{Directory: r.Directory, Config: settings, FS: vfs.OS, Clock: clock.System, Logger: slog.New(slog.DiscardHandler)}
	err := daemon.DryRun(options)
	switch {
	case err == nil || errors.Is(err, fs.ErrPermission) || errors.Is(err, api.ErrWrongRole):
		return err
	case vfs.IsNoSpace(err) || errors.Is(err, syscall.EROFS): // Neither is evidence of damage.
		return fmt.Errorf("cannot check the store until its disk is writable and has free space: %w", err)
	case errors.Is(err, fs.ErrNotExist):
		r.printLine("found", "a disk is new, emptied or not mounted: %v", err)
		r.printLine("lost", "%s", lossesByRole[nodeRole])
		if !r.proposeStep(StepNewStore, "create the missing directories, empty. If their disk is only unmounted, mount it instead.") {
			return ErrUnfinished
		}
	default:
		r.printLine("found", "the store does not open: %v", err)
		if !r.proposeStep(StepReplaceStore, "move the store to a subdirectory and create an empty one, which loses %s. "+
			"If the cause is a setting, a full disk or an older release, correct that instead.", lossesByRole[nodeRole]) {
			return ErrUnfinished
		}
		if err := r.moveStoreToSubdirectory(); err != nil {
			return err
		}
	}
	if err := daemon.InitializeStore(vfs.OS, r.Directory, nodeRole, settings, false); err != nil {
		return err
	}
	r.printLine("did", "created the store")
	return daemon.DryRun(options)
}

// moveStoreToSubdirectory does not rename the store's directory, which may be a mount point.
func (r *recovery) moveStoreToSubdirectory() error {
	directory := filepath.Join(r.Directory, daemon.StoreDirectoryName)
	children, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	destination := filepath.Join(directory, formatReplacedName())
	if err := vfs.MkdirAllSynced(vfs.OS, destination, 0o700); err != nil {
		return err
	}
	for _, child := range children {
		// The store may be a disk that has an instrument's directory too.
		if name := child.Name(); (!child.IsDir() || config.IsStoreSubdirectory(name)) && !strings.HasPrefix(name, replacedPrefix) {
			if err := r.movePath(filepath.Join(directory, name), filepath.Join(destination, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// movePath durably renames source to destination, which must not exist.
func (r *recovery) movePath(source, destination string) error {
	if err := vfs.OS.RenameNoReplace(source, destination); err != nil {
		return err
	}
	r.printLine("did", "moved %s to %s", source, destination)
	return errors.Join(vfs.OS.SyncDirectory(filepath.Dir(destination)), vfs.OS.SyncDirectory(filepath.Dir(source)))
}

func formatReplacedName() string {
	return replacedPrefix + time.Now().UTC().Format("20060102T150405.000")
}

func pathExists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
