# one-window
