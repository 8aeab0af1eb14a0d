mod old_data;
mod unpacked;
