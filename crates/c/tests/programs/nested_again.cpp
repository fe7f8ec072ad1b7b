// The same program after the edit.
#define EDITED
#include "nested.cpp"
