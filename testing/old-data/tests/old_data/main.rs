mod old_data {
    mod changed;
    mod live;
    mod local;
    mod moved;
    mod outboxes;
    mod stopped;
    mod upgrades;
}
mod rows;
mod unpacked;
