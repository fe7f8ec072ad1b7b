// Four ways to turn a pair of coefficients: how far each drifts, and how long it takes.
//
//     cc -O3 -march=x86-64-v3 -ffp-contract=off drift.c -lm -o drift && ./drift
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { GATES = 40000, CASES = 2000, PAIRS = 1 << 12, PASSES = 50000 };

typedef struct {
    double cos, sin;
} angle;

// Each gives the new value of one end. Only the last uses the low parts.
#define WAY(name) \
    static inline double name(angle by, double own, double other, double low, double other_low, double* new_low)
#pragma GCC diagnostic ignored "-Wunused-parameter"

WAY(plain) { return by.cos * own + by.sin * other; }
WAY(fused) { return fma(by.cos, own, by.sin * other); }
// The cosine less 1 is exact for a small angle, so only the last sum rounds at the size of the coefficient.
WAY(by_change) { return own + ((by.cos - 1) * own + by.sin * other); }

WAY(two_floats) {
    double change = (by.cos - 1) * own + by.sin * other + (by.cos * low + by.sin * other_low);
    double sum = own + change, taken = sum - own;
    *new_low = (own - (sum - taken)) + (change - taken);
    return sum;
}

static double draw(void) { return rand() / (RAND_MAX + 1.0); }

static double high[2][PAIRS], low[2][PAIRS];

#define TURN(way, by, at) \
    do { \
        double a = high[0][at], b = high[1][at], a_low = low[0][at], b_low = low[1][at]; \
        high[0][at] = way(by, a, b, a_low, b_low, &low[0][at]); \
        high[1][at] = way((angle){by.cos, -by.sin}, b, a, b_low, a_low, &low[1][at]); \
    } while (0)

// The reference has the same sines and cosines. Every other gate undoes the one before.
#define MEASURE(way) \
    do { \
        double worst = 0; \
        int over = 0; \
        srand(1); \
        for (int number = 0; number < CASES; number++) { \
            double size = pow(10, -8.5 + 3 * draw()), start = 0.5 + draw() / 2; \
            angle by = {cos(size), sin(size)}; \
            __float128 a = start, b = 0; \
            high[0][0] = start, high[1][0] = low[0][0] = low[1][0] = 0; \
            for (int gate = 0; gate < GATES; gate++, by.sin = -by.sin) { \
                __float128 next = by.cos * a + by.sin * b; \
                b = by.cos * b - by.sin * a, a = next; \
                TURN(way, by, 0); \
            } \
            double apart = fabs((double)(high[0][0] - a)) / start; \
            worst = fmax(worst, apart), over += apart > 1e-12; \
        } \
        for (int at = 0; at < PAIRS; at++) high[0][at] = draw(), high[1][at] = draw(); \
        angle by = {cos(0.3), sin(0.3)}; \
        clock_t began = clock(); \
        for (int pass = 0; pass < PASSES; pass++) { \
            for (int at = 0; at < PAIRS; at++) TURN(way, by, at); \
            __asm__ volatile("" : : "r"(high), "r"(low) : "memory"); \
        } \
        double nanoseconds = 1e9 * (double)(clock() - began) / CLOCKS_PER_SEC / PASSES / PAIRS; \
        printf("%-10s worst %.1e, over 1e-12 in %d of %d, %.2f ns a pair\n", #way, worst, over, CASES, nanoseconds); \
    } while (0)

int main(void) {
    MEASURE(plain);
    MEASURE(fused);
    MEASURE(by_change);
    MEASURE(two_floats);
}
