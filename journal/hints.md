# Five trips in place of seven
