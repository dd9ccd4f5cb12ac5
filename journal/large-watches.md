# Watching ten million files
