"""Helpers for cases that follow a push to its result."""

import os
from pathlib import Path
from typing import Any

from upgrade_harness import BINARY_NAME, PACKAGING_DIRECTORY, Node, require_condition, write_file

COURIER_0_3_0 = os.path.abspath(os.environ.get("COURIER_0_3_0", "courier-0.3.0"))


def install_upgrade_hook() -> str:
    """Returns the setting that selects a copy of the packaged upgrade hook."""
    return f'inbox_hook = ["{write_file("upgrade-hook.sh", (PACKAGING_DIRECTORY / "upgrade-hook.sh").read_bytes(), 0o755)}"]'


def write_upgrade(binary: str) -> Path:
    """Returns an upgrade that executes binary, which saves the compression and the transfer of 37 MB."""
    return write_file(BINARY_NAME, f'#!/bin/sh\nexec "{binary}" "$@"\n', 0o755)


def wait_for_result(base: Node, push: dict[str, Any], recipient: Node, carrier: Node | None = None) -> dict[str, Any]:
    """Repeats contacts, through carrier if it is set, until base lists a final result of push at recipient."""

    def has_result() -> bool:
        if carrier:
            carrier.visit_nodes(base, recipient, base)
        else:
            recipient.visit_nodes(base)
        return base.get_push_result(push, recipient).get("state") in ("applied", "failed", "abandoned")

    require_condition(has_result, f"push {push['id']} has a result at {recipient.name}", 400)
    return base.get_push_result(push, recipient)


def require_applied(base: Node, push: dict[str, Any], recipient: Node, carrier: Node | None = None) -> None:
    if (result := wait_for_result(base, push, recipient, carrier))["state"] != "applied":
        raise RuntimeError(f"push {push['id']} has the result {result}, expected applied")


def get_running_binary(node: Node) -> Path:
    assert node.process
    return Path(f"/proc/{node.process.pid}/exe")
