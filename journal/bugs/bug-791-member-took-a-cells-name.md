# Bug 791: a stranger's member took over a cell's name

**Who found it.** The tester of cells, on real processes.

**How it showed.** The owner had a cell `shop/till`, and later a family `shop`. Once anyone opened the member `till`, `tess call shop/till` went to it.

**Cause.** `tess` refused such a cell after the family, but not the family after the cell.

**Fix.** `tess family`, and an order for one, refuse a new family whose name begins that of a cell on any subnet. No replica could, since each knows only its own cells.

**Tests.** `no_family_is_set_up_whose_members_could_take_a_cells_name`.

**Cost.** Setting up a family lists the tenant's cells.

**What is left.** A clash that exists already stays. Use that cell by its id.
