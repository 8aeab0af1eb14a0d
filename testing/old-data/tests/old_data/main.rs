mod old_data {
    mod changed;
    mod local;
    mod stopped;
    mod upgrades;
}
mod rows;
mod unpacked;
