# execution-window
