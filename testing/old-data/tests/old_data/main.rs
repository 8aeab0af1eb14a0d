mod old_data {
    mod local;
    mod stopped;
}
mod rows;
mod unpacked;
