#!/usr/bin/env python3
"""Writes NAME.svg, a bar chart of latency percentiles, for each NAME.csv beside this script.

A row has the columns source, series, p50_ms, p99_ms and note. The series "Goal" is drawn as a
line across the bars of its source. An empty percentile has no bar.
"""

import csv
import itertools
from html import escape
from pathlib import Path

Row = dict[str, str]

GOAL_SERIES = "Goal"
GOAL_COLOR = "#c62828"
SERIES_COLORS = ["#9aa5b1", "#1f6feb", "#2e8b57"]
PANELS = [("p50_ms", "p50, ms", 200), ("p99_ms", "p99, ms", 520)]  # Column, title, x offset.
CHART_WIDTH = 840
MAX_BAR_WIDTH = 250
ROW_HEIGHT = 18
HEADER_HEIGHT = 58
GROUP_GAP = 26


def draw_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{escape(text)}</text>'


def draw_box(x: float, y: float, width: float, height: float, color: str) -> str:
    return f'<rect x="{x:.1f}" y="{y}" width="{width:.1f}" height="{height}" fill="{color}"/>'


def draw_source(rows: list[Row], top: int, colors: dict[str, str], maxima: Row) -> list[str]:
    """Draws the rows of one source. `maxima` has the value of the longest bar of each panel."""
    (goal,) = (row for row in rows if row["series"] == GOAL_SERIES)
    measurements = [row for row in rows if row is not goal]
    elements = [draw_text(10, top + 12, goal["source"], 'font-weight="bold"')]
    for index, row in enumerate(measurements):
        y = top + index * ROW_HEIGHT + 12
        elements.append(draw_text(192, y, row["note"], 'text-anchor="end" fill="#57606a"'))
    for column, _, left in PANELS:
        scale = MAX_BAR_WIDTH / float(maxima[column])
        goal_x = left + float(goal[column]) * scale
        for index, row in enumerate(measurements):
            if not row[column]:
                continue
            y = top + index * ROW_HEIGHT
            width = float(row[column]) * scale
            elements.append(draw_box(left, y, width, ROW_HEIGHT - 3, colors[row["series"]]))
            elements.append(draw_text(max(left + width, goal_x) + 6, y + 12, row[column]))
        height = len(measurements) * ROW_HEIGHT + 1
        elements.append(draw_box(goal_x - 1, top - 2, 2, height, GOAL_COLOR))
        label_attributes = f'text-anchor="middle" fill="{GOAL_COLOR}"'
        elements.append(draw_text(goal_x, top - 5, goal[column], label_attributes))
    return elements


def draw_chart(rows: list[Row]) -> str:
    series = list(dict.fromkeys(row["series"] for row in rows if row["series"] != GOAL_SERIES))
    if len(series) > len(SERIES_COLORS):
        raise ValueError(f"{len(series)} series exceed the {len(SERIES_COLORS)} SERIES_COLORS")
    colors = dict(zip(series, SERIES_COLORS, strict=False)) | {GOAL_SERIES: GOAL_COLOR}
    maxima = {
        column: max((row[column] for row in rows if row[column]), key=float)
        for column, _, _ in PANELS
    }
    elements = [draw_text(left, 40, title, 'font-weight="bold"') for _, title, left in PANELS]
    for index, (name, color) in enumerate(colors.items()):
        x = 10 + index * 200
        elements += [draw_box(x, 8, 12, 12, color), draw_text(x + 17, 18, name)]
    top = HEADER_HEIGHT + 6
    for _, group in itertools.groupby(rows, key=lambda row: row["source"]):
        source_rows = list(group)
        elements += draw_source(source_rows, top, colors, maxima)
        top += (len(source_rows) - 1) * ROW_HEIGHT + GROUP_GAP
    height = top - GROUP_GAP + 8
    header = (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{CHART_WIDTH}" height="{height}" '
        'font-family="sans-serif" font-size="12">'
    )
    background = draw_box(0, 0, CHART_WIDTH, height, "white")
    return "\n".join([header, background, *elements, "</svg>\n"])


def main() -> None:
    for data_path in sorted(Path(__file__).parent.glob("*.csv")):
        with data_path.open(newline="") as data_file:
            rows = list(csv.DictReader(data_file))
        data_path.with_suffix(".svg").write_text(draw_chart(rows))


if __name__ == "__main__":
    main()
