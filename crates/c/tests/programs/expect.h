// Assertions for the test programs, and a list that collects a round's arrivals.
#pragma once

#include <hashferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(condition) \
    do { \
        if (condition) break; \
        fprintf(stderr, "%s:%d: %s is false; the last error is: %s\n", __FILE__, __LINE__, #condition, \
                hf_error_message()); \
        exit(1); \
    } while (0)

#define OK(call) EXPECT((call) == HF_OK)
#define FAILS(call, status, words) EXPECT((call) == (status) && strstr(hf_error_message(), words))
#define REFUSED(call, words) FAILS(call, HF_ERROR_USAGE, words)

enum { MOST_ARRIVALS = 1 << 16 };

// Records of one uint32_t each.
struct arrivals {
    size_t count;
    uint32_t keys[MOST_ARRIVALS], marks[MOST_ARRIVALS];
};

static inline int collect(void* context, size_t count, const void* data, const uint32_t* marks) {
    struct arrivals* arrivals = (struct arrivals*)context;
    EXPECT(arrivals->count + count <= MOST_ARRIVALS);
    memcpy(arrivals->keys + arrivals->count, data, count * sizeof(uint32_t));
    if (marks) memcpy(arrivals->marks + arrivals->count, marks, count * sizeof(uint32_t));
    arrivals->count += count;
    return 0;
}
