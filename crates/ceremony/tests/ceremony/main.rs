mod cheats;
mod honest;
mod room;
