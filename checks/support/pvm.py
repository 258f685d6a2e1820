"""An assembler of PVM programs."""

from blackbox.wire import encode_compact, encode_int

RA, A0, A1 = 0, 7, 8


def encode_immediate(value, size=4):
    return (value % (1 << 8 * size)).to_bytes(size, "little")


def load_immediate(register, value):
    return bytes([20, register]) + encode_immediate(value, 8)


def call_host(index, *arguments):
    """Returns the instructions that set registers 7 onwards and execute `ecalli index`."""
    loads = [load_immediate(A0 + offset, value) for offset, value in enumerate(arguments)]
    return [*loads, bytes([10]) + encode_immediate(index)]


def return_output(address, length):
    return [
        load_immediate(A0, address),
        load_immediate(A1, length),
        load_immediate(RA, 0xFFFF0000),
        bytes([50, RA]),
    ]


def encode_code(instructions, jump_table=(), entry_size=4):
    """Returns the Gray Paper's encoding of a jump table, `instructions` and their bitmask."""
    code = b"".join(instructions)
    bits = "".join("1" + "0" * (len(each) - 1) for each in instructions)
    bitmask = int(bits[::-1] or "0", 2).to_bytes((len(code) + 7) // 8, "little")
    table = b"".join(encode_immediate(each, entry_size) for each in jump_table)
    header = encode_compact(len(jump_table)) + bytes([entry_size]) + encode_compact(len(code))
    return header + table + code + bitmask


def encode_program(code, ro_data=b"", rw_data=b"", heap_pages=0, stack_size=4096):
    """Returns a `.jam` file with empty metadata."""
    sizes = encode_int(len(ro_data), 3) + encode_int(len(rw_data), 3) + encode_int(heap_pages, 2)
    return (
        b"\0"
        + sizes
        + encode_int(stack_size, 3)
        + ro_data
        + rw_data
        + encode_int(len(code), 4)
        + code
    )
