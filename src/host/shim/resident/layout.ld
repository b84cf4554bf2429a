/* The resident shim: a shim::ResidentHeader and code, then data. It runs at any address, unrelocated. */
ENTRY(keyspan_visit)
SECTIONS {
  . = 0;
  .text : {
    __ehdr_start = .;
    LONG(keyspan_visit - ADDR(.text))
    LONG(keyspan_shortcut - ADDR(.text))
    LONG(ADDR(.data) - ADDR(.text))
    LONG(ADDR(.bss) + SIZEOF(.bss) - ADDR(.text))
    KEEP(*(.text.keyspan_shortcut))
    *(.text .text.* .rodata .rodata.*)
    __etext = .;
  }
  .rela.dyn : { *(.rela.*) }
  .data ALIGN(4096) : { QUAD(0) *(.data .data.* .got .got.plt) }
  .tdata : { *(.tdata .tdata.*) }
  .tbss : { *(.tbss .tbss.*) }
  .dynamic : { *(.dynamic) }
  .bss : { *(.bss .bss.*) }
  /* The constructors only prepare the wrappers of libc's functions, which are left out too. */
  /DISCARD/ : { *(.init_array .init_array.* .eh_frame .note.*) }
}
ASSERT(SIZEOF(.rela.dyn) == 0, "the resident shim can have no initialised pointers")
ASSERT(SIZEOF(.tdata) == 0 && SIZEOF(.tbss) <= 256, "the resident shim's thread-local variables do not fit")
