# The waiting room
