"""Times every command, daemon method and binding call on a local network, at several input sizes."""
