"""Finds the checks in a source file, and weakens one of them in the running process."""

import ast
import gc
import re
from collections import Counter
from pathlib import Path
from types import CodeType, FunctionType
from typing import NamedTuple

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src/roundledger"
# A statement that calls a function with such a name exists only for safety.
SAFETY_CALL = re.compile(
    r"sync|verify|check|require|authorize|truncate|prepare_read|wait_for_index"
)
BOUNDARY_CHANGES = {ast.Lt: ast.LtE, ast.LtE: ast.Lt, ast.Gt: ast.GtE, ast.GtE: ast.Gt}
MAX_NAME_CHARACTERS = 70


class Mutant(NamedTuple):
    # It has no line number, so that it survives edits elsewhere in the file.
    name: str
    path: Path
    tree: ast.Module
    node: ast.expr
    replacement: ast.expr
    # A test that runs none of these lines cannot kill the mutant.
    line_numbers: range


def list_mutants(path):
    tree, name_counts, mutants = ast.parse(path.read_text()), Counter(), []
    for function_name, statement in _iterate_statements(tree, ()):
        for node, replacement, description in _iterate_changes(statement):
            name = f"{path.relative_to(SOURCE_DIRECTORY)} {function_name}: {description}"
            name_counts[name] += 1
            name += f" #{name_counts[name]}" if name_counts[name] > 1 else ""
            line_numbers = range(node.lineno, node.end_lineno + 1)
            mutants.append(Mutant(name, path, tree, node, replacement, line_numbers))
    return mutants


def _iterate_statements(node, class_names):
    for child in node.body:
        if isinstance(child, ast.ClassDef):
            yield from _iterate_statements(child, (*class_names, child.name))
        elif isinstance(child, ast.FunctionDef | ast.AsyncFunctionDef):
            yield from ((".".join((*class_names, child.name)), item) for item in child.body)


def _format_node(node):
    return ast.unparse(node)[:MAX_NAME_CHARACTERS]


def _iterate_changes(statement):
    """Yield (node, replacement, description)."""
    for node in ast.walk(statement):
        match node:
            case ast.If(test, body):
                # A guard that always raises fails every test.
                yield from _fix_value(test, (False,) if _is_guard(body) else (False, True))
            case ast.IfExp(test) | ast.Return(ast.Compare() as test):
                yield from _fix_value(test, (False, True))
            case ast.comprehension(ifs=tests):
                for test in tests:
                    yield from _fix_value(test, (True,))
            case ast.BoolOp(operator, operands):
                for operand in operands:
                    yield from _fix_value(operand, (isinstance(operator, ast.And),))
            case ast.Compare(left, operators, comparators):
                for index, operator in enumerate(operators):
                    if changed_type := BOUNDARY_CHANGES.get(type(operator)):
                        changed = [*operators[:index], changed_type(), *operators[index + 1 :]]
                        replacement = ast.Compare(left, changed, comparators)
                        yield node, replacement, f"boundary {_format_node(replacement)}"
            case ast.Call(ast.Name("min" | "max" as name), [_, _] as operands, []):
                for operand in operands:
                    if not isinstance(operand, ast.Starred):
                        yield node, operand, f"{name} is {_format_node(operand)}"
            case ast.Expr(ast.Call(function) | ast.Await(ast.Call(function))):
                if SAFETY_CALL.search(ast.unparse(function).rpartition(".")[2]):
                    yield node.value, ast.Constant(None), f"skip {_format_node(function)}"


def _is_guard(body):
    return isinstance(body[-1], ast.Raise)


def _fix_value(node, values):
    for value in values:
        replacement = ast.Constant(value)
        if any(isinstance(item, ast.NamedExpr | ast.Await) for item in ast.walk(node)):
            pair = ast.Tuple([node, replacement], ast.Load())  # Keeps the side effect.
            replacement = ast.Subscript(pair, ast.Constant(1), ast.Load())
        yield node, replacement, f"{value} for {_format_node(node)}"


def apply_mutant(mutant):
    """Replace the code of the imported function that holds the mutant. Call it in a fork."""

    class Replacer(ast.NodeTransformer):
        def visit(self, node):
            if node is mutant.node:
                return ast.copy_location(mutant.replacement, node)
            return self.generic_visit(node)

    tree = ast.fix_missing_locations(Replacer().visit(mutant.tree))
    codes = dict(_iterate_codes(compile(tree, str(mutant.path), "exec")))
    gc.unfreeze()
    for item in gc.get_objects():
        if type(item) is FunctionType and item.__code__.co_filename == str(mutant.path):
            item.__code__ = codes.get(_get_code_key(item.__code__), item.__code__)


def _get_code_key(code):
    return code.co_qualname, code.co_firstlineno, code.co_freevars


def _iterate_codes(code):
    yield _get_code_key(code), code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _iterate_codes(constant)
