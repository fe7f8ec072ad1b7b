/* Gathers the code that a rank runs.
 *
 * Linux maps 64 KiB of a file around each page fault, so a few hundred scattered functions would make most of the
 * binary resident in every rank. The first pattern that matches a function places it, and the rest stay in .text.
 * A pattern that is out of date costs memory and nothing else. */

/* Every rank runs these, though their names would place them elsewhere. Equal functions share one name. */
SECTIONS {
  .text.misnamed : { *(.text.*drop_in_place*hashferry..memory..buffer* .text.*btree*stack_overflow*) }
} INSERT BEFORE .fini;

SECTIONS {
  .text.unused_by_ranks : {
    /* The launcher and the agent, with the generic code that only they use. */
    *libhashferry_agent*.rlib:*(.text.*) *libclap*.rlib:*(.text.*) *libindicatif*.rlib:*(.text.*)
    *(.text.*hashferry_agent* .text.*clap* .text.*indicatif* .text.*console* .text.*serde_json* .text.*signal_hook*)
    *(.text.*hashferry_workloads3job* .text.*hashferry_workloads..job* .text.*hashferry_workloads*reference*)
    *(.text.*hashferry_workloads5pauli4need* .text.*hashferry_workloads*sizer* .text.*hashferry5local*)
    *(.text.*hashferry_workloads5pauli7circuit4pack*)
    *(.text.*hashferry*command_line* .text.*hashferry*commands* .text.*hashferry*args* .text.*hashferry*cluster*)
    *(.text.*hashferry*display* .text.*hashferry3fit* .text.*hashferry*launch* .text.*hashferry5input*)
    *(.text.*mpmc* .text.*mpsc* .text.*4sort6stable* .text.*PhantomData* .text.*flt2dec* .text.*btree*)
    *(.text.*quicksort* .text.*GenericShunt* .text.*adapters..chain* .text.*adapters..flatten* .text.*5Debug*)
    *(.text.*hashferry6memory7predict* .text.*hashferry5layer5split*)
    *(.text.*gimli* .text.*addr2line* .text.*backtrace_rs* .text.*rustc_demangle*)

    /* The C library's name look-up, locales, wide characters, number formats, loader and rarer string functions. */
    *libc.a:res*(.text) *libc.a:ns*(.text) *libc.a:files-*(.text) *libc.a:dns-*(.text) *libc.a:getaddrinfo*(.text)
    *libc.a:*_r.o(.text) *libc.a:check_*(.text) *libc.a:inet*(.text) *libc.a:if*(.text) *libc.a:gconv*(.text)
    *libc.a:*locale.o(.text) *libc.a:*gettext*(.text) *libc.a:load*(.text) *libc.a:plural*(.text) *libc.a:tz*(.text)
    *libc.a:w*ops.o(.text) *libc.a:*printf*(.text)
    *libc.a:strto[df]*(.text) *libc.a:strtold*(.text)
    *libc.a:dl-open*(.text) *libc.a:dl-c*(.text) *libc.a:dl-deps*(.text) *libc.a:*spawn*(.text)
    *libc.a:dl-version.o(.text) *libc.a:dl-profile.o(.text) *libc.a:*-ssse3*(.text*) *libgcc_eh.a:unwind-dw2.o(.text*)
    *libc.a:w[cm]*-*(.text*) *libc.a:str*case*-*(.text*) *libc.a:st*c[ap][ty]-*(.text*) *libc.a:*-sse*(.text*)
  }

  /* Only processors without AVX2 run these. */
  .text.pauli_without_avx2 : { *(.text.*hashferry_workloads5pauli*default_version*) }

  /* Only those with AVX-512 run these. */
  .text.pauli_with_avx512 : { *(.text.*hashferry_workloads5pauli*avx512*) }

  /* A rank runs one workload, so each lies apart. Only one of them uses waves. */
  .text.pauli : { *(.text.*hashferry_workloads*pauli* .text.*4libm*rem_pio2*) *libm*.a:s_sincos-fma.o(.text*) }
  .text.synthetic : { *(.text.*hashferry_workloads*synthetic* .text.*hashferry4wave*) }

  .text.rank : {
    *(.text.main .text.*6blake3* .text.*bytecount* .text.*postcard* .text.*rustix* .text.*serde_core* .text.*socket2*)
    *(.text.*xxhash* .text.*__rust_alloc* .text.*std_detect* .text.*xgetbv* .text.*stack_overflow* .text.*3std3env*)
    *(.text.*3sys3env* .text.*try_statx* .text.*File6open_c* .text.*read_to_* .text.*read_exact* .text.*2io5error*)
    *(.text.*io..error* .text.*4time* .text.*4sync4once* .text.*once_lock* .text.*4core3fmt* .text.*fmt..Display*)
    *(.text.*format_inner* .text.*from_utf8* .text.*4sort* .text.*raw_vec* .text.*5alloc3vec* .text.*vec_deque*)
    *(.text.*begin_short_backtrace* .text.*ARGV_INIT_ARRAY* .text.*4core4iter*Iterator4fold*)
    *(.text.*drop_slow* .text.*core..iter* .text.*slice..iter* .text.unlikely.*3std*)
    *blake3_avx512*.o(.text) *blake3_sse41*.o(.text)
    *crt*.o(.text) *libgcc_eh.a:*(.text*) *libc.a:*(.text*)
    *libm*.a:s_sin.o(.text) *libm*.a:s_sincos.o(.text) *libm*.a:e_log.o(.text) *libm*.a:e_log2.o(.text)
    *libm*.a:e_pow.o(.text) *libm*.a:s_expm1.o(.text)
    *(.text.*hashferry*)
  }

  .init : { KEEP(*(SORT_NONE(.init))) }
  .fini : { KEEP(*(SORT_NONE(.fini))) }
} INSERT AFTER .text;

/* Only a panic or the launcher reads these, and by default they lie among the pages that every process reads. */
SECTIONS {
  .eh_frame_hdr : { *(.eh_frame_hdr) }
  .gcc_except_table : { *(.gcc_except_table*) }
  .rodata.unused_by_ranks : { *(.rodata.*zmij* .rodata.*dec2flt* .rodata.*crc32fast*) *libc.a:fpioconst.o(.rodata*) }
} INSERT AFTER .eh_frame;
