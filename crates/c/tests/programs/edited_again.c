// The same program after the edit.
#define EDITED
#include "edited.c"
