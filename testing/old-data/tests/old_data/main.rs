mod old_data {
    mod local;
    mod stopped;
    mod upgrades;
}
mod rows;
mod unpacked;
