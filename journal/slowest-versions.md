# Restarts and the slowest versions
