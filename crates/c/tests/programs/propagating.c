// The propagator from C, on one qubit whose key has X in bit 0 and Z in bit 1. A rotation about X takes Z to cos θ.

#include <math.h>

#include "expect.h"

static const uint64_t X = 1, Z = 2;
static bool must_fail;

static int signs(void* calls, const uint64_t* shift, const uint64_t* keys, size_t count, bool* is_negative) {
    ++*(int*)calls;
    EXPECT(*shift == X);
    for (size_t at = 0; at < count; at++) is_negative[at] = keys[at] != Z;
    return must_fail ? 7 : 0;
}

static int worth(void* context, const uint64_t* keys, size_t count, double* worths) {
    (void)context;
    for (size_t at = 0; at < count; at++) worths[at] = keys[at] == Z;
    return 0;
}

static bool is_near(double got, double right) { return fabs(got - right) < 1e-14; }

// Its angles add up to 0.25 + 2 * point[0]. Its noise halves the coefficient at any point.
static hf_circuit* write_circuit(void) {
    hf_circuit* circuit;
    REFUSED(hf_circuit_new(0, 1, &circuit), "from 1 to");
    OK(hf_circuit_new(1, 1, &circuit));
    REFUSED(hf_circuit_term(circuit, NULL, 1), "`key` is NULL");
    REFUSED(hf_circuit_term(circuit, &Z, NAN), "coefficient");
    OK(hf_circuit_term(circuit, &Z, 6));
    REFUSED(hf_circuit_noise(circuit, &Z, 1, 1), "parameter past");
    OK(hf_circuit_noise(circuit, &Z, HF_NO_PARAMETER, log(2) / 2));
    OK(hf_circuit_noise(circuit, &Z, 0, 0.5));
    OK(hf_circuit_noise(circuit, &Z, 0, -0.5));
    REFUSED(hf_circuit_gate(circuit, &X, &Z, 1, 1), "parameter past");
    REFUSED(hf_circuit_gate(circuit, &Z, &Z, 0, 1), "odd number");
    OK(hf_circuit_gate(circuit, &X, &Z, HF_NO_PARAMETER, 0.25));
    OK(hf_circuit_gate(circuit, &X, &Z, 0, 2));
    REFUSED(hf_circuit_term(circuit, &Z, 1), "before its gates");
    return circuit;
}

int main(int count, char** arguments) {
    must_fail = count == 2 && strcmp(arguments[1], "fail") == 0;
    hf_world* world;
    OK(hf_join("one qubit", 9, &world));
    hf_circuit* circuit = write_circuit();
    int calls = 0;
    const hf_algebra algebra = {.signs = signs, .worth = worth, .context = &calls}, lacking = {.signs = signs};
    const double points[] = {0.125, 0.375}, nowhere = INFINITY;
    hf_propagator *propagator, *other;
    REFUSED(hf_propagator_new(world, circuit, &lacking, points, NULL, &propagator), "`worth` is NULL");
    OK(hf_propagator_new(world, circuit, &algebra, points, NULL, &propagator));
    REFUSED(hf_propagator_new(world, circuit, &algebra, points, NULL, &other), "has taken this circuit");
    hf_circuit_free(circuit);

    double values[2], gradients[2];
    REFUSED(hf_propagator_evaluate(world, propagator, NULL, 1, values, NULL, NULL), "`points` is NULL");
    REFUSED(hf_propagator_evaluate(world, propagator, &nowhere, 1, values, NULL, NULL), "not finite");
    REFUSED(hf_propagator_move_to(world, propagator, &nowhere), "not finite");
    REFUSED(hf_propagator_set_slope_floor(world, propagator, -1), "slope_floor");
    OK(hf_propagator_set_slope_floor(world, propagator, 0.5));
    OK(hf_propagator_expect(world, propagator, 2));
    const hf_status status = hf_propagator_evaluate(world, propagator, points, 2, values, gradients, NULL);
    if (status != HF_OK) return hf_fail(world, status, NULL), 1;
    // The angles are 0.5 and 1.
    EXPECT(is_near(values[0], 3 * cos(0.5)) && is_near(gradients[0], -6 * sin(0.5)));
    EXPECT(is_near(values[1], 3 * cos(1.0)) && is_near(gradients[1], -6 * sin(1.0)));

    hf_errors errors;
    REFUSED(hf_propagator_errors(propagator, 2, &errors), "no point 2");
    OK(hf_propagator_errors(propagator, 1, &errors));
    EXPECT(errors.accuracy == HF_ACCURACY_EXACT && is_near(errors.kept, 1));
    EXPECT(fabs(values[1] - 3 * cos(1.0)) <= errors.value_error && errors.value_error < 1e-12);
    EXPECT(fabs(gradients[1] + 6 * sin(1.0)) <= errors.gradient_error[0] && errors.gradient_error[0] < 1e-12);
    // With no cut-off, all points have the same pairs.
    double growth;
    REFUSED(hf_propagator_growth(propagator, 2, &growth), "no point 2");
    OK(hf_propagator_growth(propagator, 1, &growth));
    EXPECT(isnan(growth));
    REFUSED(hf_propagator_set_errors(world, propagator, 3), "not an hf_error_mode");
    OK(hf_propagator_set_errors(world, propagator, HF_ERRORS_PAUSED));
    OK(hf_propagator_evaluate(world, propagator, points, 1, values, NULL, NULL));
    OK(hf_propagator_errors(propagator, 0, &errors));
    EXPECT(errors.accuracy == HF_ACCURACY_OFF && isnan(errors.value_error) && !errors.gradient_error);

    hf_summary summary;
    OK(hf_propagator_summary(world, propagator, &summary));
    OK(hf_all_reduce(world, HF_SUM, HF_I32, &calls, 1));
    EXPECT(summary.terms == 2 && summary.pairs == 2 && (calls > 0 || hf_is_resumed(world)));
    OK(hf_propagator_commit(world, propagator));
    OK(hf_propagator_finish(world, propagator));
    REFUSED(hf_propagator_summary(world, propagator, &summary), "has finished");
    hf_propagator_free(propagator);
    if (hf_rank(world) == 0) OK(hf_publish(world, "right", 5));
    return hf_finish(world) != HF_OK;
}
